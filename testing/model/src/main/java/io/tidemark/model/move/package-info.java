/** A specification of the move of an account between gateways. */
package io.tidemark.model.move;
