/** What clients learn about the use of limits without asking. */
package io.tidemark.protocol.warning;
