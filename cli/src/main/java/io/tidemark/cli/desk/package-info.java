/** The risk desk's commands. They use only the HTTP API. */
package io.tidemark.cli.desk;
