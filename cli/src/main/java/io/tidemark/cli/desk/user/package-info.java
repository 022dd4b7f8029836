/** The desk's commands that manage users and tokens. */
package io.tidemark.cli.desk.user;
