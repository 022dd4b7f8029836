/** Versions of the reference data, their updates and their encoding. */
package io.tidemark.reference;
