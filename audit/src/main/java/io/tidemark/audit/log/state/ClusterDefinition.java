package io.tidemark.audit.log.state;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.exchange.Exchange;

/** What every state machine of a cluster is created from. */
public record ClusterDefinition(
        Exchange exchange, GroupLayout layout, AllocationPolicy policy, OpeningAllocation opening) {}
