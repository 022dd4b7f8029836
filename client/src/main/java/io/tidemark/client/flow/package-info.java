/** A client's side of flow control: the window that a gateway grants, and the requests that wait for it. */
package io.tidemark.client.flow;
