package io.tidemark.ledger.command;

import io.tidemark.margin.ReferenceUpdate;
import io.tidemark.margin.settings.ExchangeSettings;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Names the settings that a change reads or writes. Changes with a common subject reach every group in the order of their
 * commands. Others commute, so one may overtake another that waits for a stopped group.
 */
public final class ChangeSubjects {

    /** An addition assigns the next index, and a position limit may name an added owner. */
    private static final String PARTIES = "parties";

    /** The validity of a margin rate depends on the daily prices. */
    private static final String MARGIN_TERMS = "margin terms";

    /** A listing assigns the next index, and a settlement replaces the price limits of all contracts. */
    public static final String CONTRACTS = "contracts";

    // The name of a product follows.
    private static final String ORDER_SIZE = "order size of ";
    private static final String HALT = "halt of product ";
    private static final String MARGIN_RATE = "margin rate of ";

    private ChangeSubjects() {}

    public static Set<String> listSubjects(ChangePlan plan) {
        Set<String> subjects = new HashSet<>();
        for (byte[] message : plan.messages()) {
            var buffer = new UnsafeBuffer(message);
            int templateId = Messages.getTemplateId(buffer, 0);
            if (templateId == ReferenceChangeDecoder.TEMPLATE_ID) {
                ExchangeSettings.decodeReferenceChange(buffer, 0)
                        .forEach(update -> subjects.addAll(listSubjects(update)));
            } else if (templateId == MemberTokenDecoder.TEMPLATE_ID) {
                subjects.add("token of member "
                        + Messages.wrapDecoder(new MemberTokenDecoder(), buffer, 0)
                                .member());
            }
        }
        return subjects;
    }

    private static List<String> listSubjects(ReferenceUpdate update) {
        if (update instanceof ReferenceUpdate.AddProduct addition) {
            // Each setting has its own subject, so that a margin rate that waits for a settlement delays no halt.
            String product = addition.product().name();
            return List.of(CONTRACTS, PARTIES, ORDER_SIZE + product, HALT + product, MARGIN_RATE + product);
        } else if (update instanceof ReferenceUpdate.SetMarginRate rate) {
            return List.of(MARGIN_TERMS, MARGIN_RATE + rate.product());
        } else if (update instanceof ReferenceUpdate.SetMaxOrderQuantity size) {
            return List.of(ORDER_SIZE + size.product());
        } else if (update instanceof ReferenceUpdate.SetMarketHalt) {
            return List.of("halt of the market");
        } else if (update instanceof ReferenceUpdate.SetProductHalt halt) {
            return List.of(HALT + halt.product());
        } else if (update instanceof ReferenceUpdate.SetPriceLimits || update.isListing()) {
            return List.of(CONTRACTS);
        } else if (update instanceof ReferenceUpdate.SetDailyPrices) {
            return List.of(CONTRACTS, MARGIN_TERMS);
        }
        boolean affectsParties = update instanceof ReferenceUpdate.AddMember
                || update instanceof ReferenceUpdate.AddAccount
                || update instanceof ReferenceUpdate.SetDefaultLimit
                || update instanceof ReferenceUpdate.SetLimitOverride;
        return List.of(affectsParties ? PARTIES : MARGIN_TERMS);
    }
}
