/** Users, their roles and accounts, and the replicated store that holds them. */
package io.tidemark.protocol.user;
