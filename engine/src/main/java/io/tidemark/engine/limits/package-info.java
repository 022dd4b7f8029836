/** The position-limit lots that an engine holds, and the orders that wait for them. */
package io.tidemark.engine.limits;
