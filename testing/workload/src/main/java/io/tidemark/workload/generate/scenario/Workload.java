package io.tidemark.workload.generate.scenario;

import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.tape.Tape;
import io.tidemark.workload.tape.TapeWriter;
import java.io.IOException;
import java.nio.file.Path;

/** A generated exchange and its tape. The tape's name indexes equal those of the reference data. */
public record Workload(Exchange exchange, Tape tape) {
    public static final String TAPE_FILE_NAME = "tape.csv";

    /** The names of the market makers, and of no other generated member, start with this. */
    public static final String MARKET_MAKER_PREFIX = "MAKER";

    /** Writes the exchange files and {@value #TAPE_FILE_NAME} into {@code directory}. */
    public void writeTo(Path directory) throws IOException {
        ExchangeWriter.write(exchange, directory);
        TapeWriter.write(tape, directory.resolve(TAPE_FILE_NAME));
    }
}
