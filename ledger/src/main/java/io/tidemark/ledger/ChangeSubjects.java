package io.tidemark.ledger;

import io.tidemark.margin.ExchangeSettings;
import io.tidemark.margin.ReferenceUpdate;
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
final class ChangeSubjects {

    /** An addition assigns the next index, and a position limit may name an added owner. */
    private static final String PARTIES = "parties";

    /** The validity of a margin rate depends on the daily prices. */
    private static final String MARGIN_TERMS = "margin terms";

    /** A settlement replaces the price limits of all contracts. */
    static final String CONTRACTS = "contracts";

    private ChangeSubjects() {}

    static Set<String> listSubjects(ChangePlan plan) {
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
        if (update instanceof ReferenceUpdate.SetMaxOrderQuantity) {
            return List.of("order size");
        } else if (update instanceof ReferenceUpdate.SetMarketHalt) {
            return List.of("halt of the market");
        } else if (update instanceof ReferenceUpdate.SetProductHalt halt) {
            return List.of("halt of product " + halt.product());
        } else if (update instanceof ReferenceUpdate.SetPriceLimits) {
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
