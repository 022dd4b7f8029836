/** The tunable settings and their values. */
package io.tidemark.server.config.tuning;
