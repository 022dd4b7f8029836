/** The state of a FIX session and of its orders. */
package io.tidemark.fix.state;
