package io.tidemark.cli.cluster.command;

import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.reference.exchange.CarriedImbalance;
import io.tidemark.reference.exchange.Exchange;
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
