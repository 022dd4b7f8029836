package io.tidemark.simulation.check;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.CommitListener;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * Checks that no change is ignored once it is reported as complete. A fenced gateway may accept an order under its old
 * settings until it learns of the fence, but every engine refuses that order.
 */
public final class ChangeCheck implements CommitListener {

    private record SettingChange(Call call, RandomSetting setting) {}

    /** An order that was sent after {@code change} had completed, and that violates it. */
    private record ForbiddenOrder(Call call, SimulatedRequest.NewOrder order, String subject, Call change) {}

    private final SimulatedExchange exchange;
    private final long[] liveOrderCounts;
    private final int[] epochs;

    // The latest command by subject. An earlier one may no longer be in force once that is sent.
    private final Map<String, SettingChange> settingChanges = new LinkedHashMap<>();
    private final Map<String, Call> restrictions = new LinkedHashMap<>();

    private final List<Call> regroupings = new ArrayList<>();
    private final List<ForbiddenOrder> forbiddenOrders = new ArrayList<>();

    public ChangeCheck(SimulatedExchange exchange) {
        this.exchange = exchange;
        liveOrderCounts = new long[exchange.getLayout().gatewayCount()];
        epochs = new int[liveOrderCounts.length];
    }

    public void onRequest(Call call) {
        if (call.getRequest() instanceof SimulatedRequest.OperatorCommand request) {
            onCommand(call, request.command());
        } else if (call.getRequest() instanceof SimulatedRequest.NewOrder order) {
            restrictions.forEach((subject, change) -> {
                if (isComplete(change) && isForbidden(order, getCommand(change))) {
                    forbiddenOrders.add(new ForbiddenOrder(call, order, subject, change));
                }
            });
        }
    }

    /** A gateway that gains an order must have every completed setting, or be fenced at every engine. */
    @Override
    public void onCommit(int group, DirectBuffer buffer, int offset, int length) {
        if (exchange.getLayout().getRole(group) != Role.GATEWAY) {
            return;
        }
        verifyReplacedTokens(group);
        // An entry may accept an order and then end its epoch. The entry that starts an epoch cannot confirm it.
        int orderEpoch = epochs[group];
        epochs[group] = exchange.getGateway(group).getEpoch();
        long previousCount = liveOrderCounts[group];
        liveOrderCounts[group] = exchange.getGateway(group).getView().getLiveOrderCount();
        if (liveOrderCounts[group] <= previousCount || isFencedAtEveryEngine(group, orderEpoch)) {
            return;
        }
        for (SettingChange change : settingChanges.values()) {
            if (isComplete(change.call()) && !change.setting().isAppliedAt(exchange, group)) {
                throw Invariant.createViolation(
                        "gateway " + group + " accepts no order without the completed " + getCommand(change.call()));
            }
        }
    }

    /** Checks the client's events of the orders that a completed change forbade, and returns the count of those orders. */
    public int verifyForbiddenOrders() {
        Map<Long, ForbiddenOrder> ordersById = new HashMap<>();
        forbiddenOrders.forEach(forbidden -> ordersById.put(forbidden.order().orderId(), forbidden));
        for (AuditedEvent event : exchange.getEvents()) {
            ForbiddenOrder forbidden = ordersById.get(event.orderId());
            boolean hasPassed = event.type() == HistoryType.FILLED
                    || (event.type() == HistoryType.CANCELLED
                            && event.reason() != Reason.GATEWAY_FENCED
                            && forbidden != null
                            && forbidden.call().getReason() == Reason.NONE);
            if (forbidden != null && hasPassed) {
                throw Invariant.createViolation(forbidden.order() + " is refused after the completed "
                        + getCommand(forbidden.change()) + ", but it was " + Codes.getCode(event.type())
                        + " with reason "
                        + Codes.getCode(event.reason()));
            }
        }
        return ordersById.size();
    }

    /** Even a fenced gateway serves queries and cancels, so it must have every completed replacement of a token. */
    private void verifyReplacedTokens(int group) {
        for (SettingChange change : settingChanges.values()) {
            if (getCommand(change.call()) instanceof Command.SetMemberToken
                    && isComplete(change.call())
                    && !change.setting().isAppliedAt(exchange, group)) {
                throw Invariant.createViolation("gateway " + group + " has the completed " + getCommand(change.call()));
            }
        }
    }

    private void onCommand(Call call, Command command) {
        RandomSetting setting = RandomSetting.findSetting(command);
        if (setting != null) {
            settingChanges.put(setting.name(), new SettingChange(call, setting));
        }
        if (command instanceof Command.SetGroup change) {
            // The account can leave a blocked group before its undecided orders arrive.
            int account = exchange.getReferenceData().requireAccount(change.account());
            forbiddenOrders.removeIf(forbidden -> forbidden.order().account() == account
                    && !forbidden.call().isAnswered()
                    && getCommand(forbidden.change()) instanceof Command.SetKillSwitch killSwitch
                    && killSwitch.scope() == Scope.GROUP);
            regroupings.add(call);
        } else if (command instanceof Command.SetMaxOrderQuantity size) {
            replaceRestriction("order size of " + size.product(), call);
        } else if (command instanceof Command.SetKillSwitch killSwitch) {
            replaceRestriction("kill switch of " + killSwitch.scope() + " " + killSwitch.id(), call);
        } else if (command instanceof Command.SetMemberKillSwitch killSwitch) {
            replaceRestriction("own kill switch of " + killSwitch.member() + " " + killSwitch.account(), call);
        } else if (command instanceof Command.SetHalt halt) {
            replaceRestriction("halt of " + halt.product(), call);
        } else if (command instanceof Command.Settle settle && settle.expiries() != null) {
            replaceRestriction("expiry " + restrictions.size(), call);
        }
    }

    /** An order that is still undecided may pass under the new command. */
    private void replaceRestriction(String subject, Call call) {
        restrictions.put(subject, call);
        forbiddenOrders.removeIf(forbidden ->
                forbidden.subject().equals(subject) && !forbidden.call().isAnswered());
    }

    private boolean isForbidden(SimulatedRequest.NewOrder order, Command command) {
        ReferenceData data = exchange.getReferenceData();
        if (command instanceof Command.SetMaxOrderQuantity size) {
            return data.getContract(order.contract()).product() == data.requireProduct(size.product())
                    && order.quantity() > size.quantity();
        } else if (command instanceof Command.SetHalt halt) {
            return halt.halted()
                    && (halt.product() == null
                            || data.getContract(order.contract()).product() == data.requireProduct(halt.product()));
        }
        if (command instanceof Command.Settle settle) {
            return Objects.requireNonNull(settle.expiries()).stream()
                    .anyMatch(expiry -> data.requireContract(expiry.contract()) == order.contract());
        }
        if (command instanceof Command.SetMemberKillSwitch memberSwitch) {
            return memberSwitch.engaged()
                    && (memberSwitch.account() == null
                            ? data.getAccountMember(order.account()) == data.requireMember(memberSwitch.member())
                            : order.account() == data.requireAccount(memberSwitch.account()));
        }
        var killSwitch = (Command.SetKillSwitch) command;
        return killSwitch.engaged()
                && (killSwitch.scope() == Scope.GROUP
                        ? data.getAccountGroup(order.account()) == data.requireGroup(killSwitch.id())
                                && !mayChangeGroup(order.account())
                        : data.getAccountMember(order.account()) == data.requireMember(killSwitch.id()));
    }

    private boolean mayChangeGroup(int account) {
        String name = exchange.getReferenceData().getAccountName(account);
        return regroupings.stream()
                .anyMatch(call -> !call.isAnswered()
                        && ((Command.SetGroup) getCommand(call)).account().equals(name));
    }

    private boolean isFencedAtEveryEngine(int gateway, int epoch) {
        return IntStream.range(0, exchange.getLayout().engineCount())
                .allMatch(engine -> epoch < exchange.getEngine(engine).getFirstUnfencedEpoch(gateway));
    }

    private static boolean isComplete(Call change) {
        return change.isAnswered() && change.getReason() == Reason.NONE;
    }

    private static Command getCommand(Call change) {
        return ((SimulatedRequest.OperatorCommand) change.getRequest()).command();
    }
}
