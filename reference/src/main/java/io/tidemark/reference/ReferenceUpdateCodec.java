package io.tidemark.reference;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceUpdate.AddAccount;
import io.tidemark.reference.ReferenceUpdate.AddContract;
import io.tidemark.reference.ReferenceUpdate.AddMember;
import io.tidemark.reference.ReferenceUpdate.AddProduct;
import io.tidemark.reference.ReferenceUpdate.AddSpread;
import io.tidemark.reference.ReferenceUpdate.DailyPrices;
import io.tidemark.reference.ReferenceUpdate.ExpireContract;
import io.tidemark.reference.ReferenceUpdate.SetDailyPrices;
import io.tidemark.reference.ReferenceUpdate.SetDefaultLimit;
import io.tidemark.reference.ReferenceUpdate.SetLead;
import io.tidemark.reference.ReferenceUpdate.SetLimitOverride;
import io.tidemark.reference.ReferenceUpdate.SetMarginRate;
import io.tidemark.reference.ReferenceUpdate.SetMarkVolume;
import io.tidemark.reference.ReferenceUpdate.SetMarketHalt;
import io.tidemark.reference.ReferenceUpdate.SetMaxOrderQuantity;
import io.tidemark.reference.ReferenceUpdate.SetMinMargin;
import io.tidemark.reference.ReferenceUpdate.SetPriceLimits;
import io.tidemark.reference.ReferenceUpdate.SetProductHalt;
import io.tidemark.reference.codec.ArrayCodec;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Handover;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The binary form of a {@link ReferenceUpdate}: a version byte, a type byte, then the record's components. */
final class ReferenceUpdateCodec {
    private static final int VERSION = 1;

    private static final int ADD_MEMBER = 1;
    private static final int ADD_ACCOUNT = 2;
    private static final int SET_MARGIN_RATE = 3;
    private static final int SET_DEFAULT_LIMIT = 4;
    private static final int SET_LIMIT_OVERRIDE = 5;
    private static final int SET_MAX_ORDER_QUANTITY = 6;
    private static final int SET_DAILY_PRICES = 7;
    private static final int SET_MIN_MARGIN = 8;
    private static final int SET_PRODUCT_HALT = 9;
    private static final int SET_MARKET_HALT = 10;
    private static final int SET_PRICE_LIMITS = 11;
    private static final int EXPIRE_CONTRACT = 12;
    private static final int ADD_PRODUCT = 13;
    private static final int ADD_CONTRACT = 14;
    private static final int ADD_SPREAD = 15;
    private static final int ADD_PRODUCT_WITH_MARK_TERMS = 30;
    private static final int SET_LEAD = 31;
    private static final int SET_MARK_VOLUME = 32;
    private static final int SET_FEED = 33;
    private static final int SET_SPREAD = 40;
    private static final int REMOVE_SPREAD = 41;
    private static final int SET_CALENDAR_CHARGE = 42;
    private static final int BEGIN_REGROUPING = 43;
    private static final int CHANGE_GROUP = 44;
    private static final int END_REGROUPING = 45;
    private static final int SET_ACCOUNT_GATEWAY = 60;

    private ReferenceUpdateCodec() {}

    static void write(ReferenceUpdate source, DataOutput output) throws IOException {
        output.writeByte(VERSION);
        if (source instanceof AddMember update) {
            output.writeByte(ADD_MEMBER);
            output.writeUTF(update.name());
            output.writeLong(update.equityCents());
        } else if (source instanceof AddAccount update) {
            output.writeByte(ADD_ACCOUNT);
            output.writeUTF(update.name());
            output.writeUTF(update.member());
            output.writeInt(update.gateway());
            output.writeUTF(update.group());
        } else if (source instanceof SetMarginRate update) {
            output.writeByte(SET_MARGIN_RATE);
            output.writeUTF(update.product());
            output.writeLong(update.marginRate());
        } else if (source instanceof SetDefaultLimit update) {
            output.writeByte(SET_DEFAULT_LIMIT);
            ReferenceDataCodec.writeScope(update.scope(), output);
            output.writeUTF(update.product());
            output.writeLong(update.limit());
        } else if (source instanceof SetLimitOverride update) {
            output.writeByte(SET_LIMIT_OVERRIDE);
            ReferenceDataCodec.writeScope(update.scope(), output);
            output.writeUTF(update.owner());
            output.writeUTF(update.product());
            output.writeLong(update.limit());
        } else if (source instanceof SetMaxOrderQuantity update) {
            output.writeByte(SET_MAX_ORDER_QUANTITY);
            output.writeUTF(update.product());
            output.writeLong(update.quantity());
        } else if (source instanceof SetMinMargin update) {
            output.writeByte(SET_MIN_MARGIN);
            output.writeUTF(update.contract());
            output.writeLong(update.cents());
        } else if (source instanceof SetProductHalt update) {
            output.writeByte(SET_PRODUCT_HALT);
            output.writeUTF(update.product());
            output.writeBoolean(update.isHalted());
        } else if (source instanceof SetMarketHalt update) {
            output.writeByte(SET_MARKET_HALT);
            output.writeBoolean(update.isHalted());
        } else if (source instanceof SetPriceLimits update) {
            output.writeByte(SET_PRICE_LIMITS);
            output.writeUTF(update.contract());
            Snapshots.writeLongs(output, update.lowerLimit(), update.upperLimit());
        } else if (source instanceof ExpireContract update) {
            output.writeByte(EXPIRE_CONTRACT);
            output.writeUTF(update.contract());
        } else if (source instanceof AddProduct update) {
            boolean hasMarkTerms = !update.product().hasDefaultMarkTerms();
            output.writeByte(hasMarkTerms ? ADD_PRODUCT_WITH_MARK_TERMS : ADD_PRODUCT);
            ReferenceDataCodec.writeProduct(update.product(), hasMarkTerms, output);
        } else if (source instanceof SetMarkVolume update) {
            output.writeByte(SET_MARK_VOLUME);
            output.writeUTF(update.product());
            output.writeLong(update.lots());
        } else if (source instanceof ReferenceUpdate.SetFeed update) {
            output.writeByte(SET_FEED);
            output.writeUTF(update.product());
            output.writeBoolean(update.isEnabled());
        } else if (source instanceof SetLead update) {
            output.writeByte(SET_LEAD);
            output.writeUTF(update.contract());
        } else if (source instanceof AddContract update) {
            output.writeByte(ADD_CONTRACT);
            ReferenceDataCodec.writeContract(update.contract(), output);
        } else if (source instanceof AddSpread update) {
            output.writeByte(ADD_SPREAD);
            ReferenceDataCodec.writeSpread(update.spread(), output);
        } else if (source instanceof ReferenceUpdate.BeginRegrouping update) {
            output.writeByte(BEGIN_REGROUPING);
            output.writeInt(update.account());
            output.writeUTF(update.group());
        } else if (source instanceof ReferenceUpdate.RegroupingUpdate update) {
            output.writeByte(update instanceof ReferenceUpdate.ChangeGroup ? CHANGE_GROUP : END_REGROUPING);
            output.writeInt(update.account());
        } else if (source instanceof ReferenceUpdate.SetAccountGateway update) {
            output.writeByte(SET_ACCOUNT_GATEWAY);
            output.writeInt(update.account());
            output.writeInt(update.gateway());
            update.handover().writeTo(output);
        } else if (source instanceof ReferenceUpdate.SetSpread update) {
            output.writeByte(SET_SPREAD);
            output.writeInt(update.index());
            ReferenceDataCodec.writeSpread(update.spread(), output);
        } else if (source instanceof ReferenceUpdate.RemoveSpread update) {
            output.writeByte(REMOVE_SPREAD);
            output.writeInt(update.index());
        } else if (source instanceof ReferenceUpdate.SetCalendarCharge update) {
            output.writeByte(SET_CALENDAR_CHARGE);
            output.writeUTF(update.product());
            output.writeLong(update.cents());
        } else {
            output.writeByte(SET_DAILY_PRICES);
            writePrices(((SetDailyPrices) source).prices(), output);
        }
    }

    static ReferenceUpdate read(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "reference update", VERSION);
        int type = input.readUnsignedByte();
        return switch (type) {
            case ADD_MEMBER -> new AddMember(input.readUTF(), input.readLong());
            case ADD_ACCOUNT -> new AddAccount(input.readUTF(), input.readUTF(), input.readInt(), input.readUTF());
            case SET_MARGIN_RATE -> new SetMarginRate(input.readUTF(), input.readLong());
            case SET_DEFAULT_LIMIT ->
                new SetDefaultLimit(ReferenceDataCodec.readScope(input), input.readUTF(), input.readLong());
            case SET_LIMIT_OVERRIDE ->
                new SetLimitOverride(
                        ReferenceDataCodec.readScope(input), input.readUTF(), input.readUTF(), input.readLong());
            case SET_MAX_ORDER_QUANTITY -> new SetMaxOrderQuantity(input.readUTF(), input.readLong());
            case SET_MIN_MARGIN -> new SetMinMargin(input.readUTF(), input.readLong());
            case SET_PRODUCT_HALT -> new SetProductHalt(input.readUTF(), input.readBoolean());
            case SET_MARKET_HALT -> new SetMarketHalt(input.readBoolean());
            case SET_PRICE_LIMITS -> new SetPriceLimits(input.readUTF(), input.readLong(), input.readLong());
            case EXPIRE_CONTRACT -> new ExpireContract(input.readUTF());
            case ADD_PRODUCT, ADD_PRODUCT_WITH_MARK_TERMS ->
                new AddProduct(ReferenceDataCodec.readProduct(type == ADD_PRODUCT_WITH_MARK_TERMS, input));
            case SET_MARK_VOLUME -> new SetMarkVolume(input.readUTF(), input.readLong());
            case SET_FEED -> new ReferenceUpdate.SetFeed(input.readUTF(), input.readBoolean());
            case SET_LEAD -> new SetLead(input.readUTF());
            case ADD_CONTRACT -> new AddContract(ReferenceDataCodec.readContract(input));
            case ADD_SPREAD -> new AddSpread(ReferenceDataCodec.readSpread(input));
            case SET_SPREAD -> new ReferenceUpdate.SetSpread(input.readInt(), ReferenceDataCodec.readSpread(input));
            case REMOVE_SPREAD -> new ReferenceUpdate.RemoveSpread(input.readInt());
            case SET_CALENDAR_CHARGE -> new ReferenceUpdate.SetCalendarCharge(input.readUTF(), input.readLong());
            case BEGIN_REGROUPING -> new ReferenceUpdate.BeginRegrouping(input.readInt(), input.readUTF());
            case CHANGE_GROUP -> new ReferenceUpdate.ChangeGroup(input.readInt());
            case END_REGROUPING -> new ReferenceUpdate.EndRegrouping(input.readInt());
            case SET_ACCOUNT_GATEWAY ->
                new ReferenceUpdate.SetAccountGateway(input.readInt(), input.readInt(), Handover.readFrom(input));
            case SET_DAILY_PRICES -> new SetDailyPrices(readPrices(input));
            default -> throw new IOException("unknown reference update type " + type);
        };
    }

    private static void writePrices(List<DailyPrices> prices, DataOutput output) throws IOException {
        Snapshots.writeEach(output, prices, row -> {
            output.writeUTF(row.contract());
            output.writeLong(row.settlementPrice());
            output.writeLong(row.lowerLimit());
            output.writeLong(row.upperLimit());
        });
    }

    private static List<DailyPrices> readPrices(DataInput input) throws IOException {
        List<DailyPrices> prices = new ArrayList<>();
        for (int remaining = ArrayCodec.readLength(input, Bounds.MAX_CONTRACT_COUNT); remaining > 0; remaining--) {
            prices.add(new DailyPrices(input.readUTF(), input.readLong(), input.readLong(), input.readLong()));
        }
        return prices;
    }
}
