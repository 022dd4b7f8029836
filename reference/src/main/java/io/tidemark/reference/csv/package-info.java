/** The CSV files of an exchange and of its archive. */
package io.tidemark.reference.csv;
