package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProductTradesTest {
    private final ProductTrades trades = new ProductTrades(1);
    private Contract front;
    private Contract back;

    @BeforeEach
    void readContracts(@TempDir Path directory) throws IOException {
        Files.writeString(
                directory.resolve("products.csv"),
                "product,margin_rate,calendar_charge,member_limit,group_limit\nP,0.1,0,100,100\n");
        Files.writeString(directory.resolve("contracts.csv"), """
                contract,product,engine,multiplier,tick_size,settlement_price,lower_limit,upper_limit,min_margin,weight
                FRONT,P,0,10,0.5,100,90,110,0,1
                BACK,P,1,10,0.5,102,92,112,0,1
                """);
        Files.writeString(directory.resolve("members.csv"), "member,equity\n");
        Files.writeString(directory.resolve("accounts.csv"), "account,member,gateway,group\n");
        var exchange = new ExchangeFiles(directory);
        front = exchange.contracts.get("FRONT");
        back = exchange.contracts.get("BACK");
    }

    @Test
    void marksAverageTheLatestMinimumVolumeOfAllEngines() {
        addTrade(1, front, 90, 1, 10);
        assertThat(findMark(back)).contains(101.5);

        addTrade(2, back, 95, 20, 20);
        assertThat(findMark(front)).contains(93.0);
    }

    @Test
    void markIsUnknownOnlyIfTheOrderOfSimultaneousTradesMatters() {
        addTrade(1, front, 90, 10, 10);
        addTrade(2, back, 102, 10, 11);
        assertThat(findMark(front)).contains(95.0);

        addTrade(3, front, 100, 5, 20);
        assertThat(findMark(front)).isEmpty();
    }

    private void addTrade(long tradeId, Contract contract, long price, long lots, long timeUs) {
        trades.addTrade(
                new ProductTrades.Trade(tradeId, contract, BigDecimal.valueOf(price), lots, timeUs, timeUs + 5));
    }

    private Optional<Double> findMark(Contract contract) {
        return trades.findMark(contract).map(BigDecimal::doubleValue);
    }
}
