package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProductTradesTest {
    private ProductTrades trades;
    private Contract front;
    private Contract next;
    private Contract back;

    @BeforeEach
    void readContracts(@TempDir Path directory) throws IOException {
        Files.writeString(
                directory.resolve("products.csv"),
                "product,margin_rate,calendar_charge,member_limit,group_limit\nP,0.1,0,100,100\n");
        Files.writeString(directory.resolve("contracts.csv"), """
                contract,product,engine,multiplier,tick_size,settlement_price,lower_limit,upper_limit,min_margin,weight
                FRONT,P,0,10,0.5,100,90,110,0,1
                NEXT,P,0,10,0.5,100,90,110,0,1
                BACK,P,1,10,0.5,102,92,112,0,1
                """);
        Files.writeString(directory.resolve("members.csv"), "member,equity\n");
        Files.writeString(directory.resolve("accounts.csv"), "account,member,gateway,group\n");
        var exchange = new ExchangeFiles(directory);
        front = exchange.contracts.get("FRONT");
        next = exchange.contracts.get("NEXT");
        back = exchange.contracts.get("BACK");
        trades = new ProductTrades(Map.of(front, 100L, back, 0L));
    }

    @Test
    void leadCarriesTheOtherContractByRatio() {
        addTrade(1, front, 90, 25);
        assertThat(findMark(front)).contains(95.0);

        addTrade(2, front, 92, 50);
        assertThat(findMark(back)).contains(94.0);
    }

    @Test
    void ownMinimumVolumeSetsAMarkThatIsUnknownOnceTheLeadMayHaveCarriedIt() {
        addTrade(1, back, 95, 19);
        assertThat(findMark(back)).contains(102.0);

        addTrade(2, back, 95, 1);
        assertThat(findMark(back)).contains(95.0);
        assertThat(findMark(front)).contains(100.0);

        addTrade(3, front, 105, 50);
        assertThat(findMark(back)).isEmpty();
    }

    @Test
    void rollOnOneEngineAfterAFallMovesNoMark() {
        trades = new ProductTrades(Map.of(front, 100L, next, 90L, back, 0L));
        addTrade(1, front, 93, 50);

        addTrade(2, next, 93, 11, /* openInterestChange= */ 11);

        assertThat(Stream.of(front, next, back).map(this::findMark))
                .map(Optional::orElseThrow)
                .containsExactly(93.0, 93.0, 95.0);
    }

    @Test
    void rollOnOneEngineKeepsABasis() {
        trades = new ProductTrades(Map.of(front, 100L, next, 90L, back, 0L));
        addTrade(1, next, 95, 50);
        addTrade(2, front, 100, 20);

        addTrade(3, next, 95, 20, /* openInterestChange= */ 20);
        addTrade(4, next, 97, 55);

        assertThat(Stream.of(front, next, back).map(this::findMark))
                .map(Optional::orElseThrow)
                .containsExactly(102.0, 97.0, 104.0);
    }

    @Test
    void rollKeepsABasisAfterManyLotsAndAClosingTradeOfThePreviousLead() {
        trades = new ProductTrades(Map.of(front, 100L, next, 90L, back, 0L));
        addTrade(1, next, 95, 50);
        addTrade(2, front, 100, 20, /* openInterestChange= */ -20);
        addTrade(3, next, 95, 30, /* openInterestChange= */ -30);
        addTrade(4, next, 95, 200);

        addTrade(5, next, 95, 50, /* openInterestChange= */ 50);

        assertThat(Stream.of(front, next, back).map(this::findMark))
                .map(Optional::orElseThrow)
                .containsExactly(100.0, 95.0, 102.0);
    }

    @Test
    void marksOfTwoContractsBeforeARollLeaveAThirdUnknown() {
        trades = new ProductTrades(Map.of(front, 100L, next, 90L, back, 0L));
        trades.addOperatorMark(front);
        trades.addOperatorMark(next);

        addTrade(1, next, 95, 60, /* openInterestChange= */ 60);

        assertThat(findMark(back)).isEmpty();
    }

    private void addTrade(long tradeId, Contract contract, long price, long lots) {
        addTrade(tradeId, contract, price, lots, /* openInterestChange= */ 0);
    }

    private void addTrade(long tradeId, Contract contract, long price, long lots, long openInterestChange) {
        trades.addTrade(
                contract,
                tradeId,
                new ProductTrades.Trade(BigDecimal.valueOf(price), lots, openInterestChange, true),
                0);
    }

    private Optional<Double> findMark(Contract contract) {
        return trades.findMark(contract).map(BigDecimal::doubleValue);
    }
}
