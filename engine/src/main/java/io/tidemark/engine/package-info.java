/** The matching engine state machine. */
package io.tidemark.engine;
