/** Compiling a node's order path before its first order. */
package io.tidemark.cli.warmup;
