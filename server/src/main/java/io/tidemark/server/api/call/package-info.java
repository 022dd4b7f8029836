/** The context of one HTTP API call: its user's session and its concurrency limit. */
package io.tidemark.server.api.call;
