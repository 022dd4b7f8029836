/** The generator's model of the order books and of credit usage. */
package io.tidemark.workload.generate.market;
