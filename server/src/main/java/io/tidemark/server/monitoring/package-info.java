/** The health, readiness and metrics endpoints. */
package io.tidemark.server.monitoring;
