/** Validates and describes the commands that concern users and kill switches. */
package io.tidemark.control.user;
