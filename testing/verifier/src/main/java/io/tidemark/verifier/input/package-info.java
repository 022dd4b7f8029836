/** The files that the verifier reads. */
package io.tidemark.verifier.input;
