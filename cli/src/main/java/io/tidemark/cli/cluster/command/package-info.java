/** The subcommands of {@code tidemark cluster}. */
package io.tidemark.cli.cluster.command;
