/** Checks of logs and client histories against the promises. */
package io.tidemark.audit;
