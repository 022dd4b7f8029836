package io.tidemark.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProductTradesTest {
    private ProductTrades trades;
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

    private void addTrade(long tradeId, Contract contract, long price, long lots) {
        trades.addTrade(contract, tradeId, new ProductTrades.Trade(BigDecimal.valueOf(price), lots, 0, true), 0);
    }

    private Optional<Double> findMark(Contract contract) {
        return trades.findMark(contract).map(BigDecimal::doubleValue);
    }
}
