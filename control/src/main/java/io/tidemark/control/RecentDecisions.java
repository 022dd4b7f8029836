package io.tidemark.control;

import io.tidemark.control.limits.AccountLimitDescriptions;
import io.tidemark.control.limits.ProtectionChange;
import io.tidemark.control.user.UserDescriptions;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.DecisionOrder;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The latest decision on each setting, so that a delayed command cannot reverse a later one. The commands of one sender have
 * a known order. Of two others, the late one is rejected, unless it is a restriction.
 */
public final class RecentDecisions {
    private static final int MAX_SETTING_COUNT = 50_000;

    /** Commands that take at most this long are concurrent, and apply in the order of their arrival. */
    private static final long MAX_TRANSIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final String TRADING_DAY = "trading day";

    private static final String UNKNOWN_SENDER = "";

    /**
     * @param number the highest {@link DecisionOrder#number} of {@code sender}
     * @param otherSenderTimeNs when another sender last changed the setting
     */
    private record Decision(long timeNs, int checksum, String sender, long number, long otherSenderTimeNs) {
        static final Decision NONE = new Decision(Long.MIN_VALUE, 0, UNKNOWN_SENDER, 0, Long.MIN_VALUE);

        boolean isFrom(String candidate) {
            return !candidate.equals(UNKNOWN_SENDER) && candidate.equals(sender);
        }

        long getTimeOfOthersNs(String excludedSender) {
            return isFrom(excludedSender) ? otherSenderTimeNs : timeNs;
        }
    }

    /** Oldest first. */
    private final Map<String, Decision> decisionsBySetting = new LinkedHashMap<>();

    /** Throws an {@link InvalidInputException} if {@code command} may reverse a later decision. */
    public void checkIsLatest(ParsedCommand command, ReferenceData referenceData, long nowNs) {
        List<String> settings = new ArrayList<>(listSettings(command.request.command(), referenceData));
        if (isBoundToTradingDay(command.request.command())) {
            settings.add(TRADING_DAY);
        } else if (command.request.command() instanceof Command.SetAccountLimits limits) {
            settings.addAll(AccountLimitDescriptions.listOverlappedSettings(limits));
        }
        for (String setting : settings) {
            Decision latest = decisionsBySetting.get(setting);
            if (latest != null && latest.checksum() != command.getChecksum() && isSuperseded(command, latest, nowNs)) {
                throw new InvalidInputException("another command has changed the " + setting
                        + " since this one was decided; if it is still right, make the change again");
            }
        }
    }

    /** Returns whether the latest change of one of the settings of {@code command} was a different command, or a settlement. */
    public boolean isOverwritten(Command command, ReferenceData referenceData) {
        int checksum = ParsedCommand.computeChecksum(command);
        long dayStartNs = isBoundToTradingDay(command)
                ? decisionsBySetting.getOrDefault(TRADING_DAY, Decision.NONE).timeNs()
                : Long.MIN_VALUE;
        return listSettings(command, referenceData).stream()
                .map(decisionsBySetting::get)
                .filter(Objects::nonNull)
                .anyMatch(decision -> decision.checksum() != checksum || decision.timeNs() < dayStartNs);
    }

    /** Records a command that takes effect, other than a settlement. */
    public void addDecision(ParsedCommand command, ReferenceData referenceData, long nowNs) {
        String sender = getSender(command);
        for (String setting : listSettings(command.request.command(), referenceData)) {
            Decision previous = decisionsBySetting.getOrDefault(setting, Decision.NONE);
            long number = isOvertaken(command, previous) ? previous.number() : getNumber(command);
            putDecision(
                    setting,
                    new Decision(nowNs, command.getChecksum(), sender, number, previous.getTimeOfOthersNs(sender)));
        }
    }

    public void addSettlement(long nowNs) {
        putDecision(TRADING_DAY, new Decision(nowNs, 0, UNKNOWN_SENDER, 0, nowNs));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, decisionsBySetting.entrySet(), entry -> {
            Decision decision = entry.getValue();
            output.writeUTF(entry.getKey());
            output.writeLong(decision.timeNs());
            output.writeInt(decision.checksum());
            output.writeUTF(decision.sender());
            Snapshots.writeLongs(output, decision.number(), decision.otherSenderTimeNs());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input,
                () -> decisionsBySetting.put(
                        input.readUTF(),
                        new Decision(
                                input.readLong(),
                                input.readInt(),
                                input.readUTF(),
                                input.readLong(),
                                input.readLong())));
    }

    private void putDecision(String setting, Decision decision) {
        decisionsBySetting.remove(setting);
        decisionsBySetting.put(setting, decision);
        if (decisionsBySetting.size() > MAX_SETTING_COUNT) {
            decisionsBySetting.remove(decisionsBySetting.keySet().iterator().next());
        }
    }

    private static boolean isSuperseded(ParsedCommand command, Decision latest, long nowNs) {
        if (isOvertaken(command, latest)) {
            return true;
        }
        Long decisionTimeNs = command.request.decisionTimeNs();
        return decisionTimeNs != null
                && decisionTimeNs < nowNs - MAX_TRANSIT_NS
                && latest.getTimeOfOthersNs(getSender(command)) > decisionTimeNs
                && !isRestriction(command.request.command());
    }

    /** A number may come from a clock that was set back, so it does not count against a command that was decided after {@code latest} applied. */
    private static boolean isOvertaken(ParsedCommand command, Decision latest) {
        Long decisionTimeNs = command.request.decisionTimeNs();
        return latest.isFrom(getSender(command))
                && latest.number() > getNumber(command)
                && (decisionTimeNs == null || latest.timeNs() >= decisionTimeNs);
    }

    private static String getSender(ParsedCommand command) {
        DecisionOrder order = command.request.decisionOrder();
        return order == null ? UNKNOWN_SENDER : command.actor + " " + order.sender();
    }

    private static long getNumber(ParsedCommand command) {
        DecisionOrder order = command.request.decisionOrder();
        return order == null ? 0 : order.number();
    }

    /** The command that applied first may have been decided first too, so only the safer of the two may win. */
    private static boolean isRestriction(Command command) {
        return (command instanceof Command.SetKillSwitch killSwitch && killSwitch.engaged())
                || (command instanceof Command.SetMemberKillSwitch memberSwitch && memberSwitch.engaged())
                || command instanceof Command.RemoveUser
                || (command instanceof Command.SetHalt halt && halt.halted())
                || (command instanceof Command.SetCloseExemption exemption && !exemption.exempt());
    }

    private static boolean isBoundToTradingDay(Command command) {
        return command instanceof Command.SetMark
                || command instanceof Command.SetProductMark
                || command instanceof Command.ConfirmMarks
                || command instanceof Command.SetPriceLimits
                || command instanceof Command.SetCloseExemption
                || command instanceof Command.ReleaseGains
                || command instanceof Command.PositionCommand
                || command instanceof Command.Settle;
    }

    /** An addition overwrites nothing. */
    private static List<String> listSettings(Command command, ReferenceData referenceData) {
        if (command instanceof Command.SetKillSwitch killSwitch) {
            return List.of("kill switch of " + Codes.getCode(killSwitch.scope()) + " " + killSwitch.id());
        } else if (command instanceof Command.SetHalt halt) {
            return List.of(halt.product() == null ? "halt of the market" : "halt of product " + halt.product());
        } else if (command instanceof Command.SetMark mark) {
            return List.of(describeMark(mark.contract()));
        } else if (command instanceof Command.SetProductMark mark) {
            return describeProductMarks(mark.contract(), referenceData);
        } else if (command instanceof Command.SetLead lead) {
            return List.of("lead of " + getProductName(lead.contract(), referenceData));
        } else if (command instanceof Command.SetMarkVolume volume) {
            return List.of("mark volume of " + volume.product());
        } else if (command instanceof Command.SetMarkSource source) {
            return List.of("mark source of " + source.product());
        } else if (command instanceof Command.SetMarginRate rate) {
            return List.of("margin rate of " + rate.product());
        } else if (command instanceof Command.SetMaxOrderQuantity size) {
            return List.of("maximum order quantity of " + size.product());
        } else if (command instanceof Command.SetPositionLimit limit) {
            String owner = Codes.getCode(limit.scope()) + (limit.id() == null ? "s" : " " + limit.id());
            return List.of("position limit of " + owner + " in " + limit.product());
        } else if (command instanceof Command.SetPriceLimits limits) {
            return limits.limits().stream()
                    .map(row -> "price limits of " + row.contract())
                    .toList();
        } else if (command instanceof Command.SetGroup change) {
            return List.of("group of account " + change.account());
        } else if (command instanceof Command.MoveAccount move) {
            return List.of("gateway of account " + move.account());
        } else if (command instanceof Command.HedgeCommand change) {
            return List.of(HedgeUpdates.describeSetting(change));
        } else if (command instanceof Command.ProtectionCommand protection) {
            return List.of(ProtectionChange.fromCommand(protection).describeSetting());
        } else if (command instanceof Command.SetAccountLimits limits) {
            return AccountLimitDescriptions.listSettings(limits);
        } else if (command instanceof Command.SetMemberToken token) {
            return List.of("token of member " + token.member());
        } else if (command instanceof Command.SetCloseExemption exemption) {
            return List.of("close exemption of member " + exemption.member());
        }
        return UserDescriptions.listSettings(command);
    }

    private static String getProductName(String contract, ReferenceData referenceData) {
        int product = referenceData
                .getContract(referenceData.requireContract(contract))
                .product();
        return referenceData.getProduct(product).name();
    }

    private static String describeMark(String contract) {
        return "mark of " + contract;
    }

    private static List<String> describeProductMarks(String contract, ReferenceData referenceData) {
        int product = referenceData
                .getContract(referenceData.requireContract(contract))
                .product();
        return IntStream.range(0, referenceData.getContractCount())
                .mapToObj(referenceData::getContract)
                .filter(candidate -> candidate.product() == product)
                .map(candidate -> describeMark(candidate.name()))
                .toList();
    }
}
