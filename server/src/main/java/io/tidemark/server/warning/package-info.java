/** What a gateway tells its sessions about the use of limits. */
package io.tidemark.server.warning;
