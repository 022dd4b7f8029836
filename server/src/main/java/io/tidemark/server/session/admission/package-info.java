/** Admission control and rate limits for clients' commands. */
package io.tidemark.server.session.admission;
