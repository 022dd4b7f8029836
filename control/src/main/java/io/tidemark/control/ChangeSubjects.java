package io.tidemark.control;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Names the settings that a change reads or writes. Two changes reach every group in the order of their commands if one writes a subject
 * of the other. Others commute, so one may overtake another that waits for a stopped group.
 */
public final class ChangeSubjects {

    /** An addition assigns the next index, and a position limit may name an added owner. */
    private static final String PARTIES = "parties";

    /** The validity of a margin rate depends on the daily prices. */
    private static final String MARGIN_TERMS = "margin terms";

    /** A listing assigns the next index, and a change of a spread the next hedge version. */
    private static final String CONTRACTS = "contracts";

    /** A settlement replaces the price limits of all contracts. */
    private static final String DAILY_PRICES = "daily prices";

    // The name of a product follows.
    private static final String ORDER_SIZE = "order size of ";
    private static final String HALT = "halt of product ";
    private static final String MARGIN_RATE = "margin rate of ";
    private static final String MARK_TERMS = "lead and mark volume of ";

    // The name of a contract follows.
    private static final String PRICE_LIMITS = "price limits of ";
    private static final String LISTING = "listing of ";

    private final Set<String> writtenSubjects = new HashSet<>();
    private final Set<String> readSubjects = new HashSet<>();
    private boolean isHalt;
    private boolean setsMarginTerms;
    private boolean canLowerHedgeCredit;
    private ReferenceUpdate.@Nullable RegroupingUpdate regrouping;

    /** {@code referenceData} has all contracts that {@code plan} names and does not add. */
    public ChangeSubjects(ChangePlan plan, ReferenceData referenceData) {
        for (byte[] message : plan.messages()) {
            var buffer = new UnsafeBuffer(message);
            int templateId = Messages.getTemplateId(buffer, 0);
            if (templateId == ReferenceChangeDecoder.TEMPLATE_ID) {
                ExchangeSettings.decodeReferenceChange(buffer, 0).forEach(update -> addSubjects(update, referenceData));
            } else if (templateId == MemberTokenDecoder.TEMPLATE_ID) {
                writtenSubjects.add("token of member "
                        + Messages.wrapDecoder(new MemberTokenDecoder(), buffer, 0)
                                .member());
            } else if (templateId == OperatorMarkDecoder.TEMPLATE_ID) {
                int contract = Messages.wrapDecoder(new OperatorMarkDecoder(), buffer, 0)
                        .contract();
                readSubjects.add(LISTING + referenceData.getContract(contract).name());
            } else if (templateId == PriceBoundDecoder.TEMPLATE_ID) {
                int contract =
                        Messages.wrapDecoder(new PriceBoundDecoder(), buffer, 0).contract();
                readSubjects.add(LISTING + referenceData.getContract(contract).name());
            }
        }
    }

    public Set<String> getWrittenSubjects() {
        return writtenSubjects;
    }

    public Set<String> getReadSubjects() {
        return readSubjects;
    }

    /** Returns whether the change is a listing, or replaces price limits. */
    public boolean isChangeOfContracts() {
        return writtenSubjects.contains(CONTRACTS) || readSubjects.contains(DAILY_PRICES);
    }

    /** Returns whether the change halts or resumes trading. */
    public boolean isHalt() {
        return isHalt;
    }

    /** Returns whether the change sets a margin rate or a minimum margin. */
    public boolean setsMarginTerms() {
        return setsMarginTerms;
    }

    /** Returns whether the change sets or removes a spread, or sets a calendar charge. */
    public boolean canLowerHedgeCredit() {
        return canLowerHedgeCredit;
    }

    /** Returns the step of a change of an account's group, if the change is one. */
    public ReferenceUpdate.@Nullable RegroupingUpdate findRegrouping() {
        return regrouping;
    }

    private void addSubjects(ReferenceUpdate update, ReferenceData referenceData) {
        setsMarginTerms |= update.setsMarginTerms();
        canLowerHedgeCredit |= update instanceof ReferenceUpdate.HedgeUpdate;
        regrouping = update instanceof ReferenceUpdate.RegroupingUpdate step ? step : null;
        isHalt = update instanceof ReferenceUpdate.SetMarketHalt || update instanceof ReferenceUpdate.SetProductHalt;
        if (update instanceof ReferenceUpdate.SetMarginRate) {
            readSubjects.add(MARGIN_TERMS);
        }
        if (update instanceof ReferenceUpdate.SetPriceLimits limits) {
            readSubjects.addAll(List.of(DAILY_PRICES, LISTING + limits.contract()));
            writtenSubjects.add(PRICE_LIMITS + limits.contract());
        } else if (update instanceof ReferenceUpdate.SetLead lead) {
            int product = referenceData
                    .getContract(referenceData.requireContract(lead.contract()))
                    .product();
            readSubjects.add(LISTING + lead.contract());
            writtenSubjects.add(MARK_TERMS + referenceData.getProduct(product).name());
        } else {
            writtenSubjects.addAll(listWrittenSubjects(update));
        }
    }

    private static List<String> listWrittenSubjects(ReferenceUpdate update) {
        if (update instanceof ReferenceUpdate.AddProduct addition) {
            // Each setting has its own subject, so that a margin rate that waits for a settlement delays no halt.
            String product = addition.product().name();
            return List.of(
                    CONTRACTS,
                    PARTIES,
                    ORDER_SIZE + product,
                    HALT + product,
                    MARGIN_RATE + product,
                    MARK_TERMS + product);
        } else if (update instanceof ReferenceUpdate.AddContract addition) {
            return List.of(CONTRACTS, LISTING + addition.contract().name());
        } else if (update instanceof ReferenceUpdate.SetMarginRate rate) {
            return List.of(MARGIN_RATE + rate.product());
        } else if (update instanceof ReferenceUpdate.SetMaxOrderQuantity size) {
            return List.of(ORDER_SIZE + size.product());
        } else if (update instanceof ReferenceUpdate.SetMarkVolume volume) {
            return List.of(MARK_TERMS + volume.product());
        } else if (update instanceof ReferenceUpdate.SetFeed feed) {
            return List.of(MARK_TERMS + feed.product());
        } else if (update instanceof ReferenceUpdate.SetMarketHalt) {
            return List.of("halt of the market");
        } else if (update instanceof ReferenceUpdate.SetProductHalt halt) {
            return List.of(HALT + halt.product());
        } else if (update.isListing() || update instanceof ReferenceUpdate.HedgeUpdate) {
            return List.of(CONTRACTS);
        } else if (update instanceof ReferenceUpdate.SetDailyPrices) {
            return List.of(CONTRACTS, DAILY_PRICES, MARGIN_TERMS);
        }
        boolean affectsParties = update instanceof ReferenceUpdate.AddMember
                || update instanceof ReferenceUpdate.AddAccount
                || update instanceof ReferenceUpdate.RegroupingUpdate
                || update instanceof ReferenceUpdate.SetAccountGateway
                || update instanceof ReferenceUpdate.SetDefaultLimit
                || update instanceof ReferenceUpdate.SetLimitOverride;
        return List.of(affectsParties ? PARTIES : MARGIN_TERMS);
    }
}
