package io.tidemark.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Side;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets shard 0's node verify the terms of a bust, although other shards may have archived its fills. The node that finds a fill adds a
 * <em>receipt</em>, which is an HMAC of its terms, and the bust must come with both receipts. Thread-safe.
 */
public final class TradeReceipts {
    private static final String ALGORITHM = "HmacSHA256";

    private final SecretKeySpec key;

    TradeReceipts(String secret) {
        key = new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM);
    }

    public LedgerRequest.DatedFill addReceipt(LedgerRequest.DatedFill datedFill) {
        ArchiveQuery.Fill fill = datedFill.fill();
        var party = new Command.TradeSide(fill.account(), fill.effect());
        var terms = new Command.BustTrade(
                fill.tradeId(), datedFill.tradingDay(), fill.contract(), fill.quantity(), fill.price(), party, party);
        return new LedgerRequest.DatedFill(datedFill.tradingDay(), fill, computeReceipt(terms, fill.side()));
    }

    /** Throws an {@link InvalidInputException} if {@code request} is a bust that lacks the receipt of a side. */
    public void checkReceipts(LedgerRequest.Submit request) {
        if (request.command() instanceof Command.BustTrade bust
                && !List.of(computeReceipt(bust, Side.BUY), computeReceipt(bust, Side.SELL))
                        .equals(request.receipts())) {
            throw new InvalidInputException("receipts do not match the terms of the bust of trade_id " + bust.tradeId()
                    + "; submit the result of RiskDesk.findTrade with RiskDesk.executeCommand");
        }
    }

    private String computeReceipt(Command.BustTrade terms, Side side) {
        Command.TradeSide party = side == Side.BUY ? terms.buyer() : terms.seller();
        byte[] json = AdminJson.write(List.of(
                terms.tradeId(),
                terms.tradingDay(),
                terms.contract(),
                terms.quantity(),
                terms.price(),
                side,
                party.account(),
                party.effect()));
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return HexFormat.of().formatHex(mac.doFinal(json));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot compute " + ALGORITHM, e);
        }
    }
}
