/** A client's identity and output, and the validation of its frames. */
package io.tidemark.server.session.client;
