/** The rows of the reference data, their bounds, and the margin terms derived from them. */
package io.tidemark.reference.model;
