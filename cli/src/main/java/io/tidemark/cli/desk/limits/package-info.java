/** The commands for account limits and order protections. */
package io.tidemark.cli.desk.limits;
