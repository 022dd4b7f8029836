/** The memory and file descriptors that a process requires. */
package io.tidemark.server.budget;
