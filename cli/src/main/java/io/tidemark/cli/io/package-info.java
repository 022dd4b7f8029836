/** The output and error reporting of the commands. */
package io.tidemark.cli.io;
