package io.tidemark.cli;

import io.tidemark.margin.CarriedImbalance;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.csv.ExchangeReader;
import java.io.PrintWriter;
import java.nio.file.Path;

/** Reads the exchange directory of a new cluster. */
final class OpeningExchange {
    private OpeningExchange() {}

    /** Unbalanced positions are valid, because a cluster may serve only some of an exchange's members. */
    static Exchange readDirectory(Path directory, PrintWriter warnings) {
        Exchange exchange = ExchangeReader.read(directory);
        String imbalance = new CarriedImbalance(exchange).describeContracts(exchange.referenceData());
        if (!imbalance.isEmpty()) {
            warnings.println("tidemark: warning: in " + directory.resolve("positions.csv") + ", " + imbalance);
        }
        return exchange;
    }
}
