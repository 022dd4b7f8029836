/** Checks that run while committed entries are applied to the production state machines. */
package io.tidemark.audit.log;
