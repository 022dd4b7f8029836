package io.tidemark.engine.cancel;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.CancelAllDecoder;
import io.tidemark.protocol.wire.CancelAllEncoder;
import io.tidemark.protocol.wire.CancelNoticeAckDecoder;
import io.tidemark.protocol.wire.GatewayLostDecoder;
import io.tidemark.protocol.wire.GatewayLostEncoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RetractOrdersDecoder;
import io.tidemark.protocol.wire.RetractOrdersEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.OrderSelection;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cancels that need no gateway: a member's cancel-all, and cancel on disconnect when a whole gateway is lost. */
public final class DirectCancels {
    private final ExchangeSettings settings;
    private final BulkCancels cancels;

    // By gateway.
    private final CancelBarriers[] barriers;
    private final boolean[] hasScopes;
    private final long[] lossCounts;

    /** Whether an order with cancel on disconnect has been placed since the last loss. */
    private final boolean[] watched;

    public DirectCancels(int gatewayCount, ExchangeSettings settings, BulkCancels cancels, MessageWriter writer) {
        this.settings = settings;
        this.cancels = cancels;
        hasScopes = new boolean[gatewayCount];
        barriers = new CancelBarriers[gatewayCount];
        Arrays.setAll(barriers, gateway -> new CancelBarriers(gateway, hasScopes, writer));
        lossCounts = new long[gatewayCount];
        watched = new boolean[gatewayCount];
    }

    /** Notes an order that arrives, and returns why it must end at once, or {@code NONE}. */
    public Reason checkOrder(BookOrder order) {
        if (hasScopes[order.getGateway()]) {
            CancelBarriers gatewayBarriers = barriers[order.getGateway()];
            int member = settings.getReferenceData().getAccountMember(order.getAccount());
            if (gatewayBarriers.containsScope(new CancelScope(member, CancelScope.ANY))
                    || gatewayBarriers.containsScope(new CancelScope(member, order.getAccount()))) {
                return Reason.CANCEL_REQUESTED;
            }
            if (order.cancelsOnDisconnect() && gatewayBarriers.containsScope(CancelScope.ON_DISCONNECT)) {
                return Reason.DISCONNECTED;
            }
        }
        watched[order.getGateway()] |= order.cancelsOnDisconnect();
        return Reason.NONE;
    }

    /** Returns false if the order must end, because its gateway has not acknowledged its loss yet. */
    public boolean tryEnableCancelOnDisconnect(BookOrder order) {
        if (barriers[order.getGateway()].containsScope(CancelScope.ON_DISCONNECT)) {
            return false;
        }
        order.setCancelsOnDisconnect(true);
        watched[order.getGateway()] = true;
        return true;
    }

    public void onCancelAll(CancelAllDecoder command) {
        var scope = new CancelScope(command.member(), command.account());
        listGateways(scope).forEach(gateway -> barriers[gateway].addScope(scope));
        cancels.cancelSelection(
                scope.account() == CancelScope.ANY
                        ? new OrderSelection(PartyType.MEMBER, scope.member())
                        : new OrderSelection(PartyType.ACCOUNT, scope.account()),
                Reason.CANCEL_REQUESTED);
    }

    public void onRetractOrders(RetractOrdersDecoder command) {
        barriers[command.gateway()].addRetraction(
                new CancelScope(command.member(), command.account()), command.clientId(), command.endRequestId());
    }

    public void onGatewayLost(GatewayLostDecoder command) {
        int gateway = command.gateway();
        watched[gateway] = false;
        lossCounts[gateway]++;
        barriers[gateway].addScope(CancelScope.ON_DISCONNECT);
        cancels.cancelDisconnectedOrders(gateway);
    }

    public void onNoticeAcknowledged(int gateway, CancelNoticeAckDecoder message) {
        barriers[gateway].onAcknowledged(new CancelScope(message.member(), message.account()));
    }

    public byte @Nullable [] encodeLossCommand(int group) {
        return group < watched.length && watched[group]
                ? Messages.encode(new GatewayLostEncoder(), command -> command.gateway(group))
                : null;
    }

    public List<byte[]> encodeCancelAll(CancelRequest.CancelAll request) {
        CancelScope scope = resolveScope(request.member(), request.account());
        List<CancelRequest.Retraction> retractions = Objects.requireNonNullElse(request.retractions(), List.of());
        Bounds.checkRange("the number of retractions", retractions.size(), 0, barriers.length);
        List<byte[]> commands = new ArrayList<>();
        for (CancelRequest.Retraction retraction : retractions) {
            // The sender may not know of a move yet.
            boolean hasMoved = scope.account() != CancelScope.ANY
                    && settings.getReferenceData().getMoveCount(scope.account()) > 0;
            IntStream gateways = hasMoved ? IntStream.range(0, barriers.length) : listGateways(scope);
            if (gateways.noneMatch(gateway -> gateway == retraction.gateway())) {
                throw new InvalidInputException(
                        "gateway " + retraction.gateway() + " of a retraction has none of the selected accounts");
            }
            commands.add(Messages.encode(
                    new RetractOrdersEncoder(),
                    command -> command.clientId(retraction.clientId())
                            .endRequestId(retraction.endRequestId())
                            .member(scope.member())
                            .account(scope.account())
                            .gateway(retraction.gateway())));
        }
        commands.add(Messages.encode(
                new CancelAllEncoder(),
                command -> command.member(scope.member()).account(scope.account())));
        return commands;
    }

    public List<Integer> listAwaitedGateways(String member, @Nullable String account) {
        CancelScope scope = resolveScope(member, account);
        return listGateways(scope)
                .filter(gateway -> barriers[gateway].containsScope(scope))
                .boxed()
                .toList();
    }

    /** Returns whether {@code group} is a gateway that was lost and has not acknowledged the notice of that loss. */
    public boolean isLost(int group) {
        return group < barriers.length && hasScopes[group] && barriers[group].containsScope(CancelScope.ON_DISCONNECT);
    }

    public long getLossCount(int gateway) {
        return lossCounts[gateway];
    }

    public long sumLossCounts() {
        return Arrays.stream(lossCounts).sum();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (int gateway = 0; gateway < barriers.length; gateway++) {
            barriers[gateway].writeSnapshot(output);
            output.writeLong(lossCounts[gateway]);
            output.writeBoolean(watched[gateway]);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (int gateway = 0; gateway < barriers.length; gateway++) {
            barriers[gateway].readSnapshot(input);
            lossCounts[gateway] = input.readLong();
            watched[gateway] = input.readBoolean();
        }
    }

    private IntStream listGateways(CancelScope scope) {
        return scope.account() == CancelScope.ANY
                ? IntStream.range(0, barriers.length)
                : IntStream.of(settings.getReferenceData().getAccountGateway(scope.account()));
    }

    /** An account of another member gives the same error as an unknown one. */
    private CancelScope resolveScope(String memberName, @Nullable String accountName) {
        ReferenceData referenceData = settings.getReferenceData();
        int member = referenceData.requireMember(memberName);
        if (accountName == null) {
            return new CancelScope(member, CancelScope.ANY);
        }
        int account = referenceData.findAccount(accountName);
        if (account == ReferenceData.NOT_FOUND || referenceData.getAccountMember(account) != member) {
            throw new InvalidInputException(
                    "member " + Decimals.quote(memberName) + " has no account " + Decimals.quote(accountName));
        }
        return new CancelScope(member, account);
    }
}
