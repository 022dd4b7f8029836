package io.tidemark.reference;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.Handover;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * A change to the reference data of a running cluster. {@link ReferenceData#apply} validates it. Groups that apply the
 * same updates in the same order assign the same indexes.
 */
public sealed interface ReferenceUpdate {
    /** Makes the change in {@code builder}, or throws an {@link InvalidInputException} that names the bad field. */
    void applyTo(ReferenceDataBuilder builder);

    /** Writes the versioned binary form. */
    default void writeTo(DataOutput output) throws IOException {
        ReferenceUpdateCodec.write(this, output);
    }

    static ReferenceUpdate readFrom(DataInput input) throws IOException {
        return ReferenceUpdateCodec.read(input);
    }

    /** An update of which connected clients are told. */
    sealed interface ContractUpdate extends ReferenceUpdate {}

    record AddProduct(Product product) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.addProduct(product);
        }
    }

    /** Appends a contract on an existing engine. */
    record AddContract(Contract contract) implements ContractUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.addContract(contract);
        }
    }

    record AddSpread(Spread spread) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.addSpread(spread);
        }
    }

    /** A change of a spread or a calendar charge, which can lower a hedge credit. */
    sealed interface HedgeUpdate extends ReferenceUpdate {}

    /** Replaces the spread whose priority is {@code index}. */
    record SetSpread(int index, Spread spread) implements HedgeUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.hedgeHistory.setSpread(builder.spreads, index, spread);
        }
    }

    record RemoveSpread(int index) implements HedgeUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.hedgeHistory.removeSpread(builder.spreads, index);
        }
    }

    record SetCalendarCharge(String product, long cents) implements HedgeUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.hedgeHistory.setCalendarCharge(
                    builder.spreads, builder.products, builder.productNames.requireIndex(product), cents);
        }
    }

    /** Returns whether the update adds a product, a contract or a spread. */
    default boolean isListing() {
        return this instanceof AddProduct || this instanceof AddContract || this instanceof AddSpread;
    }

    /** Returns whether the update sets a margin rate or a minimum margin. */
    default boolean setsMarginTerms() {
        return this instanceof SetMarginRate || this instanceof SetMinMargin;
    }

    /** Appends a member. */
    record AddMember(String name, long equityCents) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.addMember(new Member(name, equityCents));
        }
    }

    /** Appends an account on an existing gateway, and its group if that is new. {@code group} is empty for none. */
    record AddAccount(String name, String member, int gateway, String group) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            Bounds.checkRange("gateway", gateway, 0, builder.gatewayCount - 1L);
            builder.addAccount(name, member, gateway, group);
        }
    }

    /** One of the three steps that change the group of an account. */
    sealed interface RegroupingUpdate extends ReferenceUpdate {
        int account();
    }

    /** Stops the account's orders, and appends {@code group} if that is new. It is empty for none. */
    record BeginRegrouping(int account, String group) implements RegroupingUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.groupChanges.beginChange(
                    account, builder.getWritableAccounts().findOrAddGroup(group));
        }
    }

    /** Changes the group, once the account has no order and every shard has all of its fills. */
    record ChangeGroup(int account) implements RegroupingUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.groupChanges.moveAccount(account);
        }
    }

    /** Lets the account trade again, once its held lots count toward its new group. */
    record EndRegrouping(int account) implements RegroupingUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.groupChanges.endChange(account);
        }
    }

    /** Moves an account to {@code gateway}, once none of its orders can trade and every shard has all of its fills. */
    record SetAccountGateway(int account, int gateway, Handover handover) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.gatewayChanges.moveAccount(account, gateway, handover);
        }
    }

    /** Sets a product's margin rate, in units of 10<sup>-4</sup>. */
    record SetMarginRate(String product, long marginRate) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.updateProduct(product, current -> current.withMarginRate(marginRate));
        }
    }

    /** Sets the least margin of one lot of a contract. */
    record SetMinMargin(String contract, long cents) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            int index = builder.contractNames.requireIndex(contract);
            builder.contracts.set(index, builder.contracts.get(index).withMinMargin(cents));
        }
    }

    /** Sets the position limit of every member or group that has no override for the product. */
    record SetDefaultLimit(LimitScope scope, String product, long limit) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.updateProduct(product, current -> current.withDefaultLimit(scope, limit));
        }
    }

    /** Sets the position limit of one member or group. */
    record SetLimitOverride(LimitScope scope, String owner, String product, long limit) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.setLimit(scope, owner, product, limit);
        }
    }

    /** Sets the largest quantity of one order in a product's contracts. */
    record SetMaxOrderQuantity(String product, long quantity) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.updateProduct(product, current -> current.withMaxOrderQuantity(quantity));
        }
    }

    /** Designates a contract as the lead of its product. */
    record SetLead(String contract) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            int product = builder.contracts
                    .get(builder.contractNames.requireIndex(contract))
                    .product();
            builder.updateProduct(
                    builder.products.get(product).name(),
                    current -> current.withMarkTerms(contract, current.markVolume()));
        }
    }

    /** Sets the full-size lots that move a product's marks. */
    record SetMarkVolume(String product, long lots) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.updateProduct(product, current -> current.withMarkTerms(current.lead(), lots));
        }
    }

    /** Sets whether only an outside feed moves a product's marks. */
    record SetFeed(String product, boolean isEnabled) implements ReferenceUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.updateProduct(product, current -> current.withFeed(isEnabled));
        }
    }

    /** Halts or resumes one product. */
    record SetProductHalt(String product, boolean isHalted) implements ContractUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.tradingStatus.haltedProducts.set(builder.productNames.requireIndex(product), isHalted);
        }
    }

    /** Halts or resumes the whole market. The halts of single products stay as they are. */
    record SetMarketHalt(boolean isHalted) implements ContractUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.tradingStatus.isMarketHalted = isHalted;
        }
    }

    /** Sets a contract's price limits for the rest of the day. */
    record SetPriceLimits(String contract, long lowerLimit, long upperLimit) implements ContractUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            Contract current = builder.contracts.get(builder.contractNames.requireIndex(contract));
            new SetDailyPrices(List.of(new DailyPrices(contract, current.settlementPrice(), lowerLimit, upperLimit)))
                    .applyTo(builder);
        }
    }

    /** Ends a contract at the settlement price that the same change sets. */
    record ExpireContract(String contract) implements ContractUpdate {
        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            builder.tradingStatus.expiredContracts.set(builder.contractNames.requireIndex(contract));
        }
    }

    /** Sets the next day's prices of the listed contracts. The other contracts keep theirs. */
    record SetDailyPrices(List<DailyPrices> prices) implements ContractUpdate {
        public SetDailyPrices {
            prices = List.copyOf(prices);
        }

        @Override
        public void applyTo(ReferenceDataBuilder builder) {
            BitSet updatedContracts = new BitSet();
            for (DailyPrices row : prices) {
                int index = builder.contractNames.requireIndex(row.contract());
                if (updatedContracts.get(index)) {
                    throw new InvalidInputException("duplicate contract '" + row.contract() + "'");
                }
                updatedContracts.set(index);
                Contract current = builder.contracts.get(index);
                try {
                    builder.contracts.set(
                            index, current.withPrices(row.settlementPrice(), row.lowerLimit(), row.upperLimit()));
                } catch (InvalidInputException error) {
                    throw new InvalidInputException("contract '" + row.contract() + "': " + error.getMessage(), error);
                }
            }
        }
    }

    /** One contract's settlement price and daily limits, in units of 10<sup>-9</sup>. */
    record DailyPrices(String contract, long settlementPrice, long lowerLimit, long upperLimit) {}
}
