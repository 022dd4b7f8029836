/** Parses, validates and describes operators' commands, and plans their messages. Nothing here changes the state of a member. */
package io.tidemark.ledger.command;
