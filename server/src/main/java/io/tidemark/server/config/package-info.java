/** The topology file, credentials and certificates of a cluster: reading, validating and generating them. */
package io.tidemark.server.config;
