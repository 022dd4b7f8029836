/** The rules of flow control that nodes and clients share. {@code journal/flow-control.md} explains their constants. */
package io.tidemark.protocol.flow;
