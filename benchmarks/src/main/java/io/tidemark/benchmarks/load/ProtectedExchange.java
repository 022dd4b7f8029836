package io.tidemark.benchmarks.load;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The commands that turn on every check of the order path, with values that the exchange's other rules reach first. */
public final class ProtectedExchange {
    public static final String DESCRIPTION =
            "Set limits and a self-match id on every account, and all order protections. None but the self-match ids binds.";

    private static final long MAX_REQUESTS_PER_SECOND = 1_000_000;

    private ProtectedExchange() {}

    public static List<Command> listCommands(ReferenceData data) {
        List<Command> commands = new ArrayList<>();
        List<String> products = IntStream.range(0, data.getProductCount())
                .mapToObj(product -> data.getProduct(product).name())
                .toList();
        long maxTicks = IntStream.range(0, data.getContractCount())
                .mapToObj(data::getContract)
                .mapToLong(contract -> (contract.upperLimit() - contract.lowerLimit()) / contract.tickSize())
                .max()
                .orElseThrow();
        for (String product : products) {
            commands.add(new Command.SetPriceBand(product, maxTicks));
            commands.add(new Command.SetMaxOrderValue(product, Money.MAX_CENTS));
        }
        List<AccountLimit.Values> valuesByMember = new ArrayList<>();
        for (int member = 0; member < data.getMemberCount(); member++) {
            commands.add(new Command.SetRateLimit(data.getMember(member).name(), MAX_REQUESTS_PER_SECOND));
            valuesByMember.add(createValues(data, member).withProducts(products));
        }
        for (int start = 0; start < data.getAccountCount(); start += AccountLimit.MAX_UPDATE_COUNT) {
            List<AccountLimit.Update> updates = IntStream.range(
                            start, Math.min(start + AccountLimit.MAX_UPDATE_COUNT, data.getAccountCount()))
                    .mapToObj(account -> new AccountLimit.Update(
                            data.getAccountName(account),
                            null,
                            valuesByMember
                                    .get(data.getAccountMember(account))
                                    .withLimit(Kind.SELF_MATCH_ID, account + 1)))
                    .toList();
            commands.add(new Command.SetAccountLimits(null, updates));
        }
        return commands;
    }

    /** An account may use all that its member has. */
    private static AccountLimit.Values createValues(ReferenceData data, int member) {
        long maxLots = IntStream.range(0, data.getProductCount())
                .mapToLong(product -> OpeningAllocation.getPositionLimit(
                        data, ResourceIds.getMemberLimit(member, product, /* isLong= */ true)))
                .max()
                .orElseThrow();
        return AccountLimit.Values.NONE
                .withLimit(Kind.CREDIT, Math.max(0, data.getMember(member).equityCents()))
                .withLimit(Kind.MAX_LONG, maxLots)
                .withLimit(Kind.MAX_SHORT, maxLots)
                .withLimit(Kind.MAX_ORDER_QUANTITY, Bounds.MAX_ORDER_QUANTITY)
                .withLimit(Kind.MAX_ORDER_VALUE, Money.MAX_CENTS);
    }
}
