/** The fields of FIX messages and their validation. */
package io.tidemark.fix.message;
