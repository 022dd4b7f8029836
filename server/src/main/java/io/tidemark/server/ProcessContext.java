package io.tidemark.server;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.LogReplayer;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.api.call.ApiContext;
import io.tidemark.server.budget.MemoryBudget;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.directory.RestoreRequirement;
import io.tidemark.server.events.ReplayerCache;
import io.tidemark.server.http.HttpQuotas;
import io.tidemark.server.loop.FairExecutor;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.peer.SharedConnections;
import io.tidemark.upgrade.PreviousReleases;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one process share.
 *
 * @param backgroundSyncLock held during each sync of a replica's own files, so that a sync of the shared log waits behind
 *     one of them at most
 */
record ProcessContext(
        CurrentAddresses addresses,
        Exchange exchange,
        OpeningAllocation opening,
        PreviousReleases previousReleases,
        MemoryBudget memory,
        ReplayerCache<LogReplayer<Gateway>> replayerCache,
        InputBudget inputBudget,
        HttpQuotas httpQuotas,
        ApiContext apiContext,
        FairExecutor directoryExecutor,
        NodeCredentials credentials,
        RevocationFile revocationFile,
        @Nullable SSLContext tlsContext,
        Optional<Instant> certificateExpiry,
        SharedLog sharedLog,
        RestoreRequirement restoreRequirement,
        SharedConnections sharedConnections,
        Lock backgroundSyncLock,
        Executor applyExecutor,
        Resources resources) {}
