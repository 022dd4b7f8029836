package io.tidemark.audit.log;

import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.margin.Exchange;
import io.tidemark.protocol.GroupLayout;

/** What every state machine of a cluster is created from. */
record ClusterDefinition(Exchange exchange, GroupLayout layout, AllocationPolicy policy, OpeningAllocation opening) {}
