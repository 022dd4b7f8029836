/** The balances, positions and figures that the audit derives from the logs. */
package io.tidemark.audit.log.state;
