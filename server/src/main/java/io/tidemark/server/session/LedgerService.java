package io.tidemark.server.session;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.wire.TransferDecoder;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.Replica;
import io.tidemark.replication.io.Disk;
import io.tidemark.server.archive.ArchiveConfig;
import io.tidemark.server.archive.ArchiveReader;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.ProtocolViolationException;
import io.tidemark.server.session.client.Session;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ledger shard, whose sessions carry operators' deposits and withdrawals. */
final class LedgerService extends RoleService {
    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerService.class);

    private static final int MAX_PENDING_TRANSFERS_PER_SESSION = 4_096;

    /** All four fields, because the ledger answers a reused {@code transferId} with different content separately. */
    private record TransferKey(int member, long transferId, TransferType type, long amount) {}

    private final List<TransferSession> sessions = new ArrayList<>();
    private final TransferDecoder transfer = new TransferDecoder();
    private final TransferResultDecoder result = new TransferResultDecoder();
    private final Replica<Ledger> replica;
    private final Archiver archiver;
    private final ArchiveReader archiveReader;

    LedgerService(ServiceContext context, Disk archiveDisk) {
        super(context);
        replica = context.openReplica(outbox -> new Ledger(
                context.getIndexInRole(),
                context.layout(),
                context.exchange(),
                context.opening(),
                context.policy(),
                outbox,
                new LedgerListener() {
                    @Override
                    public void onTransferResult(DirectBuffer buffer, int offset, int length) {
                        deliverTransferResult(buffer, offset, length);
                    }

                    @Override
                    public void onFence(int gateway, int epoch, boolean isTimeout, long wallTimeUs) {
                        logFence(context, gateway, epoch, isTimeout, wallTimeUs);
                    }
                }));
        archiver = new Archiver(
                context.replicaConfig().node(),
                ArchiveConfig.create(
                        getTuning().getInt(Setting.ARCHIVE_RETENTION_DAYS),
                        getTuning().getLong(Setting.LOG_RETENTION_KIB) << 10),
                replica,
                () -> replica.getStateMachine().getArchive(),
                archiveDisk,
                context.environment());
        addExtension(archiver);
        archiveReader = new ArchiveReader(
                archiver,
                replica::getStateMachine,
                member -> context.layout().getOwnerShard(member) == context.getIndexInRole());
    }

    @Override
    public Replica<Ledger> getReplica() {
        return replica;
    }

    @Override
    public ReferenceData getReferenceData() {
        return replica.getStateMachine().getReferenceData();
    }

    @Override
    public GroupView getView() {
        return replica.getStateMachine();
    }

    @Override
    public Optional<Archiver.Status> getArchiveStatus() {
        return Optional.of(archiver.getStatus());
    }

    @Override
    public boolean isArchiveQuery(AdminRequest<?> request) {
        return archiveReader.isArchiveQuery(request);
    }

    @Override
    public CompletableFuture<?> startQuery(AdminRequest<?> request, IntPredicate accountFilter) {
        CompletableFuture<?> archivedResult = archiveReader.startQuery(request, accountFilter);
        return archivedResult == null ? super.startQuery(request, accountFilter) : archivedResult;
    }

    @Override
    public Session openSession(Client client) {
        TransferSession session = new TransferSession(client);
        sessions.add(session);
        client.output().sendSessionOpened(client.options().clientId(), 0, 0);
        return session;
    }

    /** Names the entry's time, because a replica logs the fence again when it replays its log. */
    private static void logFence(ServiceContext context, int gateway, int epoch, boolean isTimeout, long wallTimeUs) {
        GroupLayout layout = context.layout();
        LOGGER.warn(
                "{} fenced epoch {} of {} at {}, which cancels its orders: {}",
                layout.getGroupName(layout.getShardGroup(context.getIndexInRole())),
                epoch,
                layout.getGroupName(gateway),
                Instant.EPOCH.plus(wallTimeUs, ChronoUnit.MICROS),
                isTimeout
                        ? "the gateway has neither renewed its lease nor acknowledged a message within the timeout"
                        : "another shard started the fence");
    }

    private void deliverTransferResult(DirectBuffer buffer, int offset, int length) {
        Messages.wrapDecoder(result, buffer, offset);
        var key = new TransferKey(result.member(), result.transferId(), result.transferType(), result.amount());
        for (TransferSession session : sessions) {
            session.respondToTransfer(key, buffer, offset, length);
        }
    }

    private final class TransferSession implements Session {
        private final Client client;
        private final Map<TransferKey, Integer> requestCounts = new HashMap<>();
        private int pendingCount;

        TransferSession(Client client) {
            this.client = client;
        }

        @Override
        public boolean onRequest(UnsafeBuffer buffer, int offset, int length, long nowNs)
                throws ProtocolViolationException {
            if (Messages.getTemplateId(buffer, offset) != TransferDecoder.TEMPLATE_ID) {
                throw ProtocolViolationException.createUnexpected("a ledger shard takes no RequestBatch");
            }
            FrameChecks.wrapFrame(transfer, buffer, offset, length);
            FrameChecks.checkRange("transferType", transfer.transferTypeRaw(), 0, TransferType.WITHDRAW.value());
            if (pendingCount == MAX_PENDING_TRANSFERS_PER_SESSION) {
                return false;
            }
            byte[] command = AdminCodec.encodeLoggedTransfer(
                    client.identity().getPrimaryPrincipal().name(), transfer);
            if (!replica.submit(new UnsafeBuffer(command), 0, command.length)) {
                return false;
            }
            var key = new TransferKey(
                    transfer.member(), transfer.transferId(), transfer.transferType(), transfer.amount());
            requestCounts.merge(key, 1, Integer::sum);
            pendingCount++;
            return true;
        }

        @Override
        public long poll(long nowNs) {
            return NO_DEADLINE;
        }

        @Override
        public void close(boolean isDisconnect) {
            sessions.remove(this);
        }

        /** Sends the result once for each request, because the ledger answers the retries of a pending one together. */
        void respondToTransfer(TransferKey key, DirectBuffer buffer, int offset, int length) {
            Integer requestCount = requestCounts.remove(key);
            for (int i = 0; requestCount != null && i < requestCount; i++) {
                pendingCount--;
                client.output().sendReply(buffer, offset, length);
            }
        }
    }
}
