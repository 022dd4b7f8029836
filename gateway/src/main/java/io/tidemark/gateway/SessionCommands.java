package io.tidemark.gateway;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.gateway.move.MovingAccounts;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AdmissionVerdictDecoder;
import io.tidemark.protocol.wire.BeginRecoveryDecoder;
import io.tidemark.protocol.wire.ClientConnectedDecoder;
import io.tidemark.protocol.wire.ClientDisconnectedDecoder;
import io.tidemark.protocol.wire.FixDisconnectDecoder;
import io.tidemark.protocol.wire.FixInputDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.OrderCapacityDecoder;
import org.agrona.DirectBuffer;

/** Applies the leader's commands other than batches of requests. */
final class SessionCommands {
    private final CoreComponents core;
    private final PathComponents path;
    private final CancelComponents cancels;
    private final FixDispatcher fixDispatcher;
    private final MovingAccounts moves;
    private final AdmissionVerdictDecoder verdict = new AdmissionVerdictDecoder();

    SessionCommands(
            CoreComponents core,
            PathComponents path,
            CancelComponents cancels,
            FixDispatcher fixDispatcher,
            MovingAccounts moves) {
        this.moves = moves;
        this.core = core;
        this.path = path;
        this.cancels = cancels;
        this.fixDispatcher = fixDispatcher;
    }

    void onCommand(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case OrderCapacityDecoder.TEMPLATE_ID -> {
                OrderCapacityDecoder capacity = wrapDecoder(new OrderCapacityDecoder(), buffer, offset);
                core.orders.setCapacity(capacity.maxOrderCount());
                path.fixAcceptor.setRetention(capacity.fixIdPercent(), capacity.fixFillPercent());
            }
            case BeginRecoveryDecoder.TEMPLATE_ID -> {
                long skippedCount =
                        wrapDecoder(new BeginRecoveryDecoder(), buffer, offset).skippedNumberCount();
                core.counters.eventCount += skippedCount;
                core.accounts.skipSequences(skippedCount);
                path.fixAcceptor.onRecovery(skippedCount);
                moves.onRecovery(skippedCount);
            }
            case AdmissionVerdictDecoder.TEMPLATE_ID -> path.shedder.onVerdict(wrapDecoder(verdict, buffer, offset));
            case FixInputDecoder.TEMPLATE_ID -> {
                path.fixAcceptor.onInput(buffer, offset);
                fixDispatcher.dispatchActions();
            }
            case FixDisconnectDecoder.TEMPLATE_ID -> {
                path.fixAcceptor.onDisconnect(
                        wrapDecoder(new FixDisconnectDecoder(), buffer, offset).connectionId());
                fixDispatcher.dispatchActions();
            }
            case ClientConnectedDecoder.TEMPLATE_ID ->
                onClientConnected(wrapDecoder(new ClientConnectedDecoder(), buffer, offset));
            case ClientDisconnectedDecoder.TEMPLATE_ID ->
                onClientDisconnected(wrapDecoder(new ClientDisconnectedDecoder(), buffer, offset));
            default -> throw Invariant.createViolation("a gateway cannot handle command template " + templateId);
        }
    }

    private void onClientConnected(ClientConnectedDecoder command) {
        if (core.deduplicator.claimClientId(command.clientId(), command.member())) {
            cancels.cancelOnDisconnect.onConnected(
                    command.clientId(),
                    /* mayHaveOrders= */ core.deduplicator.getNextRequestId(command.clientId()) != command.clientId());
        }
    }

    private void onClientDisconnected(ClientDisconnectedDecoder command) {
        if (core.deduplicator.canUseClientId(command.clientId(), command.member())) {
            cancels.cancelOnDisconnect.onDisconnected(command.clientId());
            core.deduplicator.setHasSession(command.clientId(), command.hasSession() == Flag.TRUE);
        }
    }
}
