package io.tidemark.ledger.command;

import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** When each setting was last changed, so that a command that was delayed on its way cannot reverse a later one. */
public final class RecentDecisions {
    private static final int MAX_SETTING_COUNT = 50_000;

    /** Commands that take at most this long are concurrent, and apply in the order of their arrival. */
    private static final long MAX_TRANSIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final String TRADING_DAY = "trading day";

    private record Decision(long timeNs, int checksum) {}

    /** Oldest first. */
    private final Map<String, Decision> decisionsBySetting = new LinkedHashMap<>();

    /** Throws an {@link InvalidInputException} if a different command has changed one of the settings since the decision. */
    public void checkIsLatest(ParsedCommand command, ReferenceData referenceData, long nowNs) {
        Long decisionTimeNs = command.request.decisionTimeNs();
        if (decisionTimeNs == null || decisionTimeNs >= nowNs - MAX_TRANSIT_NS) {
            return;
        }
        List<String> settings = new ArrayList<>(listSettings(command.request.command(), referenceData));
        if (isBoundToTradingDay(command.request.command())) {
            settings.add(TRADING_DAY);
        }
        for (String setting : settings) {
            Decision latest = decisionsBySetting.get(setting);
            if (latest != null && latest.timeNs() > decisionTimeNs && latest.checksum() != command.getChecksum()) {
                throw new InvalidInputException("another command has changed the " + setting
                        + " since this one was decided; if it is still right, send it with a new key");
            }
        }
    }

    /** Records a command that takes effect. */
    public void addDecision(Command command, int checksum, ReferenceData referenceData, long nowNs) {
        for (String setting : listSettings(command, referenceData)) {
            decisionsBySetting.remove(setting);
            decisionsBySetting.put(setting, new Decision(nowNs, checksum));
            if (decisionsBySetting.size() > MAX_SETTING_COUNT) {
                decisionsBySetting.remove(decisionsBySetting.keySet().iterator().next());
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, decisionsBySetting.entrySet(), entry -> {
            output.writeUTF(entry.getKey());
            output.writeLong(entry.getValue().timeNs());
            output.writeInt(entry.getValue().checksum());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input, () -> decisionsBySetting.put(input.readUTF(), new Decision(input.readLong(), input.readInt())));
    }

    private static boolean isBoundToTradingDay(Command command) {
        return command instanceof Command.SetMark
                || command instanceof Command.SetProductMark
                || command instanceof Command.ConfirmMarks
                || command instanceof Command.SetPriceLimits
                || command instanceof Command.SetCloseExemption
                || command instanceof Command.ReleaseGains;
    }

    /** An addition overwrites nothing. */
    private static List<String> listSettings(Command command, ReferenceData referenceData) {
        if (command instanceof Command.SetKillSwitch killSwitch) {
            return List.of("kill switch of " + Codes.getCode(killSwitch.scope()) + " " + killSwitch.id());
        } else if (command instanceof Command.SetHalt halt) {
            return List.of(halt.product() == null ? "halt of the market" : "halt of product " + halt.product());
        } else if (command instanceof Command.SetMark mark) {
            return List.of("marks of " + getProductName(mark.contract(), referenceData));
        } else if (command instanceof Command.SetProductMark mark) {
            return List.of("marks of " + getProductName(mark.contract(), referenceData));
        } else if (command instanceof Command.SetLead lead) {
            return List.of("lead of " + getProductName(lead.contract(), referenceData));
        } else if (command instanceof Command.SetMarkVolume volume) {
            return List.of("mark volume of " + volume.product());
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
        } else if (command instanceof Command.SetMemberToken token) {
            return List.of("token of member " + token.member());
        } else if (command instanceof Command.SetCloseExemption exemption) {
            return List.of("close exemption of member " + exemption.member());
        }
        return command instanceof Command.Settle ? List.of(TRADING_DAY) : List.of();
    }

    private static String getProductName(String contract, ReferenceData referenceData) {
        int product = referenceData
                .getContract(referenceData.requireContract(contract))
                .product();
        return referenceData.getProduct(product).name();
    }
}
