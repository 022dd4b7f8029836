/** The promises, their violations, and the checks of account events that logs and histories share. */
package io.tidemark.audit.promise;
