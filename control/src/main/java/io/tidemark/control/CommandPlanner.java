package io.tidemark.control;

import io.tidemark.control.limits.AccountLimitPlanner;
import io.tidemark.control.limits.ProtectionChange;
import io.tidemark.control.user.KillSwitchPlanner;
import io.tidemark.control.user.UserPlanner;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.MarkSource;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.CloseExemptionEncoder;
import io.tidemark.protocol.wire.GainReleaseEncoder;
import io.tidemark.reference.GroupSpellings;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Validates an operator's command and turns it into a {@link ChangePlan}. It changes no state. */
public final class CommandPlanner {
    /** Keeps a {@code ReferenceChange} of the longest names within a channel message. */
    private static final int ROWS_PER_MESSAGE = 400;

    private final GroupLayout layout;
    private final ExchangeSettings settings;
    private final IntToLongFunction marks;
    private final MarkPlanner markPlanner;
    private final IntSupplier tradingDay;

    public CommandPlanner(
            GroupLayout layout, ExchangeSettings settings, IntToLongFunction marks, IntSupplier tradingDay) {
        this.layout = layout;
        this.settings = settings;
        this.marks = marks;
        markPlanner = new MarkPlanner(layout);
        this.tradingDay = tradingDay;
    }

    /** Returns the plan, or throws an {@link InvalidInputException} that names the bad field. */
    public ChangePlan createPlan(Command command) {
        List<byte[]> userMessages = createUserPlanner().planMessages(command);
        byte[] killSwitch = new KillSwitchPlanner(settings).planMessage(command);
        if (userMessages != null) {
            return new ChangePlan(ChangePlan.Kind.SETTING, userMessages, listOrderedStages());
        } else if (killSwitch != null) {
            return new ChangePlan(
                    ChangePlan.Kind.KILL_SWITCH, List.of(killSwitch), List.of(selectGroups(Role.GATEWAY, Role.ENGINE)));
        } else if (command instanceof Command.SetMark mark) {
            return markPlanner.planMark(mark, /* isWholeProduct= */ false, settings.getReferenceData());
        } else if (command instanceof Command.SetProductMark mark) {
            return markPlanner.planMark(
                    new Command.SetMark(mark.contract(), mark.price()),
                    /* isWholeProduct= */ true,
                    settings.getReferenceData());
        } else if (command instanceof Command.ConfirmMarks confirmation) {
            return markPlanner.planConfirmation(confirmation, settings.getReferenceData());
        } else if (command instanceof Command.SetLead lead) {
            settings.getReferenceData().requireUnexpiredContract(lead.contract());
            return planUpdates(List.of(new ReferenceUpdate.SetLead(lead.contract())));
        } else if (command instanceof Command.SetMarkVolume volume) {
            return planUpdates(List.of(new ReferenceUpdate.SetMarkVolume(volume.product(), volume.lots())));
        } else if (command instanceof Command.SetMarkSource source) {
            return planUpdates(
                    List.of(new ReferenceUpdate.SetFeed(source.product(), source.source() == MarkSource.FEED)));
        } else if (command instanceof Command.SetMarginRate rate) {
            return planUpdates(List.of(new ReferenceUpdate.SetMarginRate(rate.product(), rate.marginRate())));
        } else if (command instanceof Command.SetPositionLimit limit) {
            LimitScope scope = LimitScope.fromScope(limit.scope());
            return planUpdates(List.of(
                    limit.id() == null
                            ? new ReferenceUpdate.SetDefaultLimit(scope, limit.product(), limit.limit())
                            : new ReferenceUpdate.SetLimitOverride(scope, limit.id(), limit.product(), limit.limit())));
        } else if (command instanceof Command.SetMaxOrderQuantity size) {
            return planUpdates(List.of(new ReferenceUpdate.SetMaxOrderQuantity(size.product(), size.quantity())));
        } else if (command instanceof Command.SetHalt halt) {
            return planUpdates(ListingUpdates.createHalt(halt));
        } else if (command instanceof Command.SetPriceLimits limits) {
            return planUpdates(ListingUpdates.createPriceLimits(limits, settings.getReferenceData()));
        } else if (command instanceof Command.AddListings listings) {
            return planUpdates(ListingUpdates.createListings(listings, settings.getReferenceData()));
        } else if (command instanceof Command.HedgeCommand change) {
            return planUpdates(List.of(HedgeUpdates.createUpdate(change, settings.getReferenceData())));
        } else if (command instanceof Command.PositionCommand correction) {
            return new PositionPlanner(layout, settings.getReferenceData())
                    .createPlan(correction, tradingDay.getAsInt(), marks);
        } else if (command instanceof Command.AddMember addition) {
            byte[] token = createUserPlanner()
                    .planMemberToken(settings.getReferenceData().getMemberCount(), addition.tokenHash());
            return planUpdates(List.of(new ReferenceUpdate.AddMember(addition.member(), 0)), token);
        } else if (command instanceof Command.AddAccounts addition) {
            return planAccounts(addition.accounts());
        } else if (command instanceof Command.SetGroup change) {
            return planRegrouping(change);
        } else if (command instanceof Command.ProtectionCommand protection) {
            byte[] message = ProtectionChange.fromCommand(protection).encodeMessage(settings.getReferenceData());
            return new ChangePlan(ChangePlan.Kind.SETTING, List.of(message), List.of(selectGroups(Role.GATEWAY)));
        } else if (command instanceof Command.SetAccountLimits limits) {
            var planner = new AccountLimitPlanner(settings, limits);
            return new ChangePlan(ChangePlan.Kind.SETTING, planner.encodeMessages(), List.of(planner.getGateways()));
        } else if (command instanceof Command.SetCloseExemption exemption) {
            return planCloseExemption(exemption);
        } else if (command instanceof Command.ReleaseGains release) {
            return planGainRelease(release);
        }
        return planSettlement((Command.Settle) command);
    }

    public String describeCommand(Command command) {
        return CommandDescriptions.describeCommand(command, tradingDay.getAsInt());
    }

    public ChangePlan createProbe() {
        return new ChangePlan(ChangePlan.Kind.PROBE, List.of(), List.of(selectGroups(Role.ENGINE, Role.LEDGER)));
    }

    /** Plans an engine's request to widen the bounds of {@code contract} to {@code price}. */
    public ChangePlan planBound(int contract, long price) {
        return markPlanner.planBound(contract, price, settings.getReferenceData());
    }

    /** Plans a later step of a valid {@code SetGroup}. */
    public ChangePlan planRegroupingStep(ReferenceUpdate.RegroupingUpdate update) {
        return planUpdates(List.of(update));
    }

    /** Plans the last step of a valid {@code MoveCommand}. */
    public ChangePlan planMove(List<ReferenceUpdate.SetAccountGateway> updates) {
        return planUpdates(updates);
    }

    private ChangePlan planRegrouping(Command.SetGroup command) {
        ReferenceData data = settings.getReferenceData();
        int account = data.requireAccount(command.account());
        String group = Objects.requireNonNullElse(command.group(), "");
        int currentGroup = data.getAccountGroup(account);
        if (!data.isRegrouping(account)
                && group.equals(currentGroup == ReferenceData.NO_GROUP ? "" : data.getGroupName(currentGroup))) {
            throw new InvalidInputException("account '" + command.account() + "' is already in "
                    + (group.isEmpty() ? "no group" : "group '" + group + "'"));
        }
        new GroupSpellings(data).addGroup(group);
        return planRegroupingStep(new ReferenceUpdate.BeginRegrouping(account, group));
    }

    private ChangePlan planAccounts(List<Command.NewAccount> accounts) {
        if (accounts.isEmpty()) {
            throw new InvalidInputException("accounts must not be empty");
        }
        var spellings = new GroupSpellings(settings.getReferenceData());
        accounts.forEach(account -> spellings.addGroup(Objects.requireNonNullElse(account.group(), "")));
        return planUpdates(accounts.stream()
                .map(account -> new ReferenceUpdate.AddAccount(
                        account.account(),
                        account.member(),
                        account.gateway(),
                        Objects.requireNonNullElse(account.group(), "")))
                .toList());
    }

    private ChangePlan planCloseExemption(Command.SetCloseExemption command) {
        int member = settings.getReferenceData().requireMember(command.member());
        byte[] message = Messages.encode(
                new CloseExemptionEncoder(),
                exemption -> exemption.member(member).exempt(Messages.toFlag(command.exempt())));
        return new ChangePlan(ChangePlan.Kind.SETTING, List.of(message), List.of(selectGroups(Role.GATEWAY)));
    }

    private ChangePlan planGainRelease(Command.ReleaseGains command) {
        int member = settings.getReferenceData().requireMember(command.member());
        byte[] message = Messages.encode(new GainReleaseEncoder(), release -> release.member(member));
        BitSet owner = new BitSet();
        owner.set(layout.getShardGroup(layout.getOwnerShard(member)));
        return new ChangePlan(ChangePlan.Kind.GAIN_RELEASE, List.of(message), List.of(owner));
    }

    private ChangePlan planSettlement(Command.Settle command) {
        SettlementPrices prices =
                new SettlementPrices(command, tradingDay.getAsInt(), settings.getReferenceData(), marks);
        List<List<ReferenceUpdate>> parts = new ArrayList<>(splitRows(prices.listContractUpdates()));
        for (List<ReferenceUpdate.DailyPrices> rows : splitRows(prices.listRows())) {
            parts.add(List.of(new ReferenceUpdate.SetDailyPrices(rows)));
        }
        List<byte[]> messages = new ArrayList<>(ExchangeSettings.encodeReferenceChanges(parts));
        messages.add(Messages.encode(new CloseDayEncoder(), closeDay -> closeDay.tradingDay(tradingDay.getAsInt())));
        return new ChangePlan(ChangePlan.Kind.SETTLEMENT, messages, listOrderedStages());
    }

    private ChangePlan planUpdates(List<? extends ReferenceUpdate> updates, byte[]... trailingMessages) {
        settings.getReferenceData().applyAll(updates);
        List<byte[]> messages = Stream.concat(
                        ExchangeSettings.encodeReferenceChanges(splitRows(updates)).stream(),
                        Stream.of(trailingMessages))
                .toList();
        boolean isOrdered = updates.stream()
                .anyMatch(update -> update instanceof ReferenceUpdate.AddMember
                        || update instanceof ReferenceUpdate.AddAccount
                        || update.isListing()
                        || update instanceof ReferenceUpdate.HedgeUpdate
                        || update instanceof ReferenceUpdate.SetAccountGateway
                        || update instanceof ReferenceUpdate.RegroupingUpdate);
        return new ChangePlan(
                isOrdered ? ChangePlan.Kind.REFERENCE : ChangePlan.Kind.SETTING, messages, listOrderedStages());
    }

    private List<BitSet> listOrderedStages() {
        return List.of(selectGroups(Role.LEDGER), selectGroups(Role.ENGINE), selectGroups(Role.GATEWAY));
    }

    private BitSet selectGroups(Role... roles) {
        BitSet groups = new BitSet();
        Stream.of(roles).flatMapToInt(layout::listGroups).forEach(groups::set);
        return groups;
    }

    private UserPlanner createUserPlanner() {
        return new UserPlanner(settings.getReferenceData(), settings.getUsers());
    }

    private static <T> List<List<T>> splitRows(List<T> rows) {
        return IntStream.iterate(0, start -> start < rows.size(), start -> start + ROWS_PER_MESSAGE)
                .mapToObj(start -> rows.subList(start, Math.min(rows.size(), start + ROWS_PER_MESSAGE)))
                .toList();
    }
}
