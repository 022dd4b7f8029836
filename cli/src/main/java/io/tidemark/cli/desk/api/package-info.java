/** The HTTP API client of the desk's commands, and their base classes. */
package io.tidemark.cli.desk.api;
