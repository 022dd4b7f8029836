/** The limits of accounts, and the order protections. */
package io.tidemark.reference.limits;
