package io.tidemark.verifier;

import io.tidemark.verifier.input.ClosingMarks;
import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.verifier.state.Trades;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Checks what the clients of a cluster sent and received against the promises. It is written from the documentation
 * alone and shares no code with the system, so that the two are unlikely to share a mistake.
 *
 * <p>The history must start with the cluster, include all of its clients and end when it is idle. Of the operators'
 * actions it can follow transfers, marks, and those of {@link #readChanges}.
 */
public final class Verifier {
    private record TransferKey(String member, long transferId) {}

    private final Findings findings = new Findings();
    private final Trades trades;
    private final ClosingMarks closingMarks = new ClosingMarks();
    private final RequestCheck requests = new RequestCheck(findings);
    private final Map<TransferKey, Long> appliedTransfers = new HashMap<>();
    private final ExchangeFiles exchange;
    private final DoubleSpendCheck credit;
    private final OrderCheck orders;
    private final DepositCheck deposits;
    private final FiguresCheck figures;
    private final ContractChanges changes;
    private boolean hasSettlement;

    /** {@code clockSkew} bounds the difference between the clocks of the clients that recorded the history. */
    public Verifier(Path exchangeDirectory, Duration clockSkew) throws IOException {
        exchange = new ExchangeFiles(exchangeDirectory);
        trades = new Trades(exchange);
        credit = new DoubleSpendCheck(exchange, trades, TimeUnit.MICROSECONDS.convert(clockSkew));
        changes = new ContractChanges(exchange, TimeUnit.MICROSECONDS.convert(clockSkew));
        orders = new OrderCheck(exchange, trades, credit, changes, findings);
        deposits = new DepositCheck(exchange);
        figures = new FiguresCheck(exchange, trades, closingMarks, findings);
    }

    /** Reads the operators' changes of contracts, and the settlements. Must precede the histories. */
    public void readChanges(Path file) throws IOException {
        CsvRow.readFile(file, this::addChange);
    }

    /** Reads a history that continues those read before. */
    public void readHistory(Path file) throws IOException {
        CsvRow.readFile(file, this::addRow);
    }

    /** Compares the final output of {@code tidemark members --json} with the histories. */
    public void checkFigures(String membersJson) {
        if (hasSettlement) {
            findings.addNote("the final figures are not checked, because the history has a settlement");
        } else {
            figures.checkFigures(membersJson, orders);
        }
    }

    /** Checks the one promise about time. It does not hold while a gateway is cut off or a group has no majority. */
    public void checkDepositTime() {
        deposits.checkDecisions(findings);
    }

    /** Runs the checks that need the whole history. Must be the last call. */
    public Findings finishVerification() {
        requests.checkAllAnswered();
        orders.finishOrders();
        trades.checkSides(findings);
        trades.streamFills().forEach(fill -> changes.checkFill(fill, trades.getEarliestTradeUs(fill), findings));
        orders.getHeldLots()
                .forEach((position, lots) -> changes.findExpiryUs(position.contract())
                        .ifPresent(timeUs -> credit.addExpiry(position, lots, timeUs)));
        credit.checkResources(findings);
        return findings;
    }

    private void addChange(CsvRow row) {
        if (row.hasText("action", "profit")) {
            // A loss is left out, as is one before a settlement, because it can legitimately exceed the free funds.
            credit.addDeposit(row.getText("name"), Math.max(0, row.getCents("value")), row.getLong("sent_us"));
            return;
        }
        changes.addChange(row);
        if (row.hasText("action", "price_limits") || row.hasText("action", "settle")) {
            trades.addPriceLimits(
                    row.resolveName("name", exchange.contracts),
                    row.getDecimal("lower_limit"),
                    row.getDecimal("upper_limit"));
        }
        if (row.hasText("action", "settle") || row.hasText("action", "expire")) {
            hasSettlement = true;
            trades.addSettlementPrice(row.resolveName("name", exchange.contracts), row.getDecimal("value"));
        }
    }

    private void addRow(CsvRow row) {
        if (row.hasText("type", "mark")) {
            // A mark has no response, and an engine ignores an invalid one.
            Contract contract = exchange.contracts.get(row.getText("contract"));
            if (contract != null && contract.isValidMark(row.getDecimal("price"))) {
                trades.addOperatorMark(contract, row.getDecimal("price"));
                closingMarks.addOperatorMark(contract, row);
            }
        } else if (row.hasText("direction", "sent")) {
            requests.addRequest(row);
        } else {
            if (isAccountEvent(row)) {
                orders.checkSequence(row);
            } else if (!row.hasText("sequence", "")) {
                throw new IllegalArgumentException(
                        "account '" + row.getText("account") + "' has events, but is not in the exchange directory");
            }
            Optional<CsvRow> cause = RequestCheck.isResponse(row) ? requests.takeRequest(row) : Optional.of(row);
            cause.ifPresent(request -> addReceivedRow(row, request));
        }
    }

    /** The client responds itself to a request that its window refuses, and to the later requests of such an order. */
    private boolean isAccountEvent(CsvRow row) {
        boolean isRefusedByClient = row.hasText("sequence", "")
                && row.getText("type").endsWith("rejected")
                && (row.hasText("reason", "overloaded") || row.hasText("reason", "unknown_order"));
        return !isRefusedByClient && exchange.accounts.containsKey(row.getText("account"));
    }

    private void addReceivedRow(CsvRow row, CsvRow request) {
        if (row.hasText("type", "deposited") || row.hasText("type", "withdrawn")) {
            addTransfer(row, request);
            return;
        }
        if (exchange.accounts.containsKey(row.getText("account"))) {
            orders.addEvent(row, request);
            addMarketActivity(row);
        }
        if (row.hasText("type", "rejected")) {
            changes.checkRejection(row, request, findings);
        }
        deposits.addReceivedRow(row, request);
    }

    private void addMarketActivity(CsvRow event) {
        boolean isOrder = event.hasText("type", "accepted") || event.hasText("type", "replaced");
        if (isOrder || event.hasText("type", "filled")) {
            Contract contract = event.resolveName("contract", exchange.contracts);
            closingMarks.addActivity(contract, event);
            if (isOrder) {
                trades.addOrder(contract, event);
            }
        }
    }

    /** A retry is acknowledged again, and moves no money. */
    private void addTransfer(CsvRow response, CsvRow request) {
        String member = request.getText("member");
        long cents = request.getCents("amount");
        findings.checkRule(
                Promise.EXACTLY_ONCE,
                response.getCents("amount") == cents,
                "a transfer moves the requested amount",
                response);
        long signedCents = request.hasText("type", "deposit") ? cents : -cents;
        Long earlierCents =
                appliedTransfers.putIfAbsent(new TransferKey(member, request.getLong("order_id")), signedCents);
        if (earlierCents != null) {
            findings.checkRule(
                    Promise.EXACTLY_ONCE,
                    earlierCents == signedCents,
                    "a transfer id is acknowledged for one transfer only",
                    response);
            return;
        }
        if (signedCents > 0) {
            credit.addDeposit(member, cents, request.getLong("time_us"));
        } else {
            credit.addWithdrawal(member, cents, response.getLong("time_us"));
        }
        figures.addTransfer(member, signedCents);
        deposits.addReceivedRow(response, request);
    }
}
