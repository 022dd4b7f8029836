/** The desk's commands that correct reference data, trades and positions. */
package io.tidemark.cli.desk.correction;
