/** The Java client library. */
package io.tidemark.client;
