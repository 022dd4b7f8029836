package io.tidemark.systemtests.faults;

import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;

/**
 * An exchange in which some member is always at the end of each kind of credit, on every gateway and engine. A lot of the
 * product {@code FIXED} has the same margin at every price and almost no profit, and its traders hold one side only, so
 * the verifier finds a single lot too many. {@code FLOATING} has top-ups, losses, margin calls and shortfalls.
 */
final class TightExchange {
    static final int GATEWAY_COUNT = 2;
    static final int ENGINE_COUNT = 2;
    static final int POSITION_LIMIT = 40;
    static final int SETTLEMENT_PRICE = 100;
    static final int LOWEST_PRICE = 50;
    static final long FIXED_LOT_MARGIN_CENTS = 100_00;

    /** A member without funds, which is no {@link Trader}. */
    static final String FLOODER = "FLOODER";

    /** The member of the {@link Depositor}. */
    static final String DEPOSITOR = "DEPOSITOR";

    /** A member with one account on each gateway. Without an opening side it trades both sides of {@code FLOATING}. */
    enum Trader {
        FUNDS_LONG("4050", Side.BUY, ""),
        FUNDS_SHORT("4050", Side.SELL, ""),
        MEMBER_LIMIT("100000", Side.BUY, ""),
        GROUP_LIMIT_A("100000", Side.SELL, "GROUP"),
        GROUP_LIMIT_B("100000", Side.SELL, "GROUP"),
        SPECULATOR_A("3000", Side.NULL_VAL, ""),
        SPECULATOR_B("3000", Side.NULL_VAL, "");

        final Side openingSide;
        private final String equity;
        private final String group;

        Trader(String equity, Side openingSide, String group) {
            this.equity = equity;
            this.openingSide = openingSide;
            this.group = group;
        }

        String getAccountName(int gateway) {
            return name() + "-" + gateway;
        }

        String getContractName(int engine) {
            return (openingSide == Side.NULL_VAL ? "FLOATING-" : "FIXED-") + engine;
        }
    }

    private TightExchange() {}

    static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("FIXED", "0.1", "0", 1_000, POSITION_LIMIT)
                .addProduct("FLOATING", "0.1", "5", 1_000, 1_000);
        for (int engine = 0; engine < ENGINE_COUNT; engine++) {
            builder.addContract("FIXED-" + engine, "FIXED", engine, "0.01", "1", "100", "50", "150", "100", 1)
                    .addContract("FLOATING-" + engine, "FLOATING", engine, "10", "1", "100", "50", "150", "1", 1);
        }
        for (Trader trader : Trader.values()) {
            builder.addMember(trader.name(), trader.equity);
            for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
                builder.addAccount(trader.getAccountName(gateway), trader.name(), gateway, trader.group);
            }
        }
        builder.addMember(FLOODER, "0").addAccount(FLOODER, FLOODER, 0, "").addMember(DEPOSITOR, "0");
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            builder.addAccount(DEPOSITOR + "-" + gateway, DEPOSITOR, gateway, "");
        }
        return new Exchange(builder.setLimit(LimitScope.MEMBER, Trader.MEMBER_LIMIT.name(), "FIXED", POSITION_LIMIT)
                .build());
    }
}
