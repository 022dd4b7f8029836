/** The encoding of arrays and variable-length integers. */
package io.tidemark.reference.codec;
