/** The seeded whole-cluster simulator. */
package io.tidemark.simulation;
