/** Checks that no set of accepted orders takes a member beyond its funds, against a model that shares no code with the product. */
package io.tidemark.simulation.funds;
