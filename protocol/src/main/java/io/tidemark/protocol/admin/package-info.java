/**
 * Operator commands, queries and their results. They are rare, so they are records that travel as JSON inside an SBE
 * envelope. {@link io.tidemark.protocol.admin.AdminRequest} describes how a node serves them.
 */
package io.tidemark.protocol.admin;
