/** Each role's sessions on its leader: they check requests, submit them to the log and send the responses. */
package io.tidemark.server.session;
