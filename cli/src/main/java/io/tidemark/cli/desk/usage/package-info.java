/** The desk's commands about the use of funds and limits. */
package io.tidemark.cli.desk.usage;
