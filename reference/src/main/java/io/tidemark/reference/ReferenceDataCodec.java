package io.tidemark.reference;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.codec.ArrayCodec;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitOverride;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The binary form of {@link ReferenceData}. */
public final class ReferenceDataCodec {
    /** Data whose products all have the default lead and mark volume keeps this version, and so its digest. */
    private static final int VERSION = 1;

    private static final int MARK_TERMS_VERSION = 2;

    /** Has the mark terms too. Only a snapshot can have it. */
    private static final int HISTORY_VERSION = 3;

    private ReferenceDataCodec() {}

    /** A snapshot passes {@code opening}, which {@link #read} needs too. It omits those accounts, and has the trading status. */
    public static void write(ReferenceData data, @Nullable ReferenceData opening, DataOutput output)
            throws IOException {
        boolean hasHistory = opening != null
                && (!data.hedgeHistory.isEmpty() || data.hasGroupChanges() || !data.gatewayChanges.isEmpty());
        boolean hasMarkTerms = hasHistory || !data.getProducts().stream().allMatch(Product::hasDefaultMarkTerms);
        int versionWithoutHistory = hasMarkTerms ? MARK_TERMS_VERSION : VERSION;
        output.writeByte(hasHistory ? HISTORY_VERSION : versionWithoutHistory);
        output.writeInt(data.getProductCount());
        for (Product product : data.getProducts()) {
            writeProduct(product, hasMarkTerms, output);
        }
        output.writeInt(data.getContractCount());
        for (Contract contract : data.getContracts()) {
            writeContract(contract, output);
        }
        output.writeInt(data.getMemberCount());
        for (Member member : data.getMembers()) {
            output.writeUTF(member.name());
            output.writeLong(member.equityCents());
        }
        output.writeInt(data.getGatewayCount());
        if (opening == null) {
            data.accounts.writeTo(output);
        } else {
            if (hasHistory) {
                data.accounts.writeAddedGroups(opening.accounts, output);
            }
            data.accounts.writeAdditions(opening.accounts, output);
        }
        output.writeInt(data.getLimitOverrides().size());
        for (LimitOverride override : data.getLimitOverrides()) {
            writeScope(override.scope(), output);
            output.writeInt(override.owner());
            output.writeInt(override.product());
            output.writeLong(override.limit());
        }
        output.writeInt(data.getSpreads().size());
        for (Spread spread : data.getSpreads()) {
            writeSpread(spread, output);
        }
        if (opening != null) {
            data.tradingStatus.writeTo(output);
        }
        if (hasHistory) {
            data.hedgeHistory.writeTo(output);
            data.groupChanges.writeTo(output);
            data.gatewayChanges.writeTo(output);
        }
    }

    public static ReferenceData read(@Nullable ReferenceData opening, DataInput input) throws IOException {
        int version = input.readUnsignedByte();
        if (version < VERSION || version > HISTORY_VERSION) {
            throw new IOException("reference data has the unknown version " + version);
        }
        ReferenceDataBuilder builder = new ReferenceDataBuilder();
        Snapshots.readEach(input, () -> builder.addProduct(readProduct(version >= MARK_TERMS_VERSION, input)));
        Snapshots.readEach(input, () -> builder.addContract(readContract(input)));
        Snapshots.readEach(input, () -> builder.addMember(new Member(input.readUTF(), input.readLong())));
        builder.gatewayCount = ArrayCodec.readLength(input, Bounds.MAX_GATEWAY_COUNT);
        if (opening == null) {
            builder.accounts.restoreFrom(input);
        } else {
            AccountTable base = version == HISTORY_VERSION ? opening.accounts.readAddedGroups(input) : opening.accounts;
            builder.accounts = base.readAdditions(input);
        }
        Snapshots.readEach(
                input,
                () -> builder.putOverride(
                        new LimitOverride(readScope(input), input.readInt(), input.readInt(), input.readLong())));
        Snapshots.readEach(input, () -> builder.addSpread(readSpread(input)));
        if (opening != null) {
            builder.tradingStatus.restoreFrom(input);
        }
        if (version == HISTORY_VERSION) {
            builder.hedgeHistory.restoreFrom(input);
            builder.groupChanges.restoreFrom(input);
            builder.gatewayChanges.restoreFrom(input);
        }
        return builder.build();
    }

    static void writeScope(LimitScope scope, DataOutput output) throws IOException {
        output.writeBoolean(scope == LimitScope.GROUP);
    }

    static LimitScope readScope(DataInput input) throws IOException {
        return input.readBoolean() ? LimitScope.GROUP : LimitScope.MEMBER;
    }

    static void writeSpread(Spread spread, DataOutput output) throws IOException {
        output.writeInt(spread.productA());
        output.writeInt(spread.ratioA());
        output.writeInt(spread.productB());
        output.writeInt(spread.ratioB());
        output.writeLong(spread.creditRate());
    }

    static Spread readSpread(DataInput input) throws IOException {
        return new Spread(input.readInt(), input.readInt(), input.readInt(), input.readInt(), input.readLong());
    }

    static void writeProduct(Product product, boolean hasMarkTerms, DataOutput output) throws IOException {
        output.writeUTF(product.name());
        output.writeLong(product.marginRate());
        output.writeLong(product.calendarChargeCents());
        output.writeLong(product.memberLimit());
        output.writeLong(product.groupLimit());
        output.writeLong(product.maxOrderQuantity());
        if (hasMarkTerms) {
            output.writeUTF(product.lead());
            output.writeLong(product.markVolume());
            output.writeBoolean(product.hasFeed());
        }
    }

    static Product readProduct(boolean hasMarkTerms, DataInput input) throws IOException {
        var product = new Product(
                input.readUTF(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong());
        return hasMarkTerms
                ? product.withMarkTerms(input.readUTF(), input.readLong()).withFeed(input.readBoolean())
                : product;
    }

    static void writeContract(Contract contract, DataOutput output) throws IOException {
        output.writeUTF(contract.name());
        output.writeInt(contract.product());
        output.writeInt(contract.engine());
        output.writeLong(contract.multiplier());
        output.writeLong(contract.tickSize());
        output.writeLong(contract.settlementPrice());
        output.writeLong(contract.lowerLimit());
        output.writeLong(contract.upperLimit());
        output.writeLong(contract.minMarginCents());
        output.writeInt(contract.weight());
    }

    static Contract readContract(DataInput input) throws IOException {
        return new Contract(
                input.readUTF(),
                input.readInt(),
                input.readInt(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readInt());
    }
}
