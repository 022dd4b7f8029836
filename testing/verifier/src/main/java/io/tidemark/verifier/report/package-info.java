/** The promises that the verifier checks, and their violations. */
package io.tidemark.verifier.report;
