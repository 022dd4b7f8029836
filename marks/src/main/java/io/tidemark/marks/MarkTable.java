package io.tidemark.marks;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The next report of every contract, and the marks of the products that the caller owns. Polls and reports allocate nothing. */
public final class MarkTable {
    /** The least time between two periodic polls of an engine. */
    public static final long POLL_INTERVAL_NS = 100_000_000;

    private final IntPredicate ownerFilter;
    private ReferenceData referenceData;
    private ContractReport[] reports = {};
    private @Nullable ContractMark[] marksByContract = {};
    private @Nullable ProductMarks[] marksByProduct = {};
    private ProductMarks[] ownedProducts = {};
    private int[] ownedContracts = {};

    /** Owns the products whose owner engine passes {@code ownerFilter}. {@code openInterests} are those of the last settlement. */
    public MarkTable(ReferenceData referenceData, long[] openInterests, IntPredicate ownerFilter) {
        this.ownerFilter = ownerFilter;
        setReferenceData(referenceData);
        for (int contract = 0; contract < openInterests.length; contract++) {
            reports[contract].settledOpenInterest = openInterests[contract];
        }
        selectLeads();
    }

    /** Returns whether a trade between the two accounts is evidence: they belong neither to one member nor to one group. */
    public static boolean areIndependent(ReferenceData referenceData, int firstAccount, int secondAccount) {
        int group = referenceData.getAccountGroup(firstAccount);
        return referenceData.getAccountMember(firstAccount) != referenceData.getAccountMember(secondAccount)
                && (group == ReferenceData.NO_GROUP || group != referenceData.getAccountGroup(secondAccount));
    }

    /** Adopts listings, mark volumes and designated leads. Daily prices wait for {@link #beginDay} or {@link #setLimits}. */
    public void setReferenceData(ReferenceData data) {
        referenceData = data;
        int knownCount = reports.length;
        reports = Arrays.copyOf(reports, data.getContractCount());
        marksByContract = Arrays.copyOf(marksByContract, data.getContractCount());
        marksByProduct = Arrays.copyOf(marksByProduct, data.getProductCount());
        for (int contract = knownCount; contract < reports.length; contract++) {
            addContract(contract, /* isNew= */ knownCount > 0);
        }
        ownedProducts = Arrays.stream(marksByProduct).filter(Objects::nonNull).toArray(ProductMarks[]::new);
        ownedContracts =
                IntStream.range(0, reports.length).filter(this::isOwned).toArray();
        for (int product = 0; product < marksByProduct.length; product++) {
            if (marksByProduct[product] != null) {
                marksByProduct[product].setHasFeed(data.getProduct(product).hasFeed());
            }
        }
        updateVolumes();
        selectLeads();
    }

    /** Sets every mark to its settlement price, and discards all evidence. */
    public void beginDay() {
        for (ContractReport report : reports) {
            report.clearTrades();
        }
        for (ProductMarks product : ownedProducts) {
            product.beginDay(referenceData);
        }
    }

    public void setLimits(int contract, long lowerLimit, long upperLimit) {
        if (isOwned(contract)) {
            getProduct(contract).setLimits(getMark(contract), lowerLimit, upperLimit);
        }
    }

    public boolean isOwned(int contract) {
        return marksByContract[contract] != null;
    }

    /** For reads only. */
    public int[] getOwnedContracts() {
        return ownedContracts;
    }

    /** For reads only, of an owned contract. */
    public ContractPrices getPrices(int contract) {
        return getMark(contract).prices;
    }

    public ContractReport getReport(int contract) {
        return reports[contract];
    }

    /** Sets the lasting values of the contract's report, and returns whether one has changed. */
    public boolean updateReport(int contract, long bid, long offer, long settledOpenInterest) {
        ContractReport report = reports[contract];
        boolean hasNewInterest = settledOpenInterest != report.settledOpenInterest;
        boolean isChanged = hasNewInterest || bid != report.bid || offer != report.offer;
        report.bid = bid;
        report.offer = offer;
        report.settledOpenInterest = settledOpenInterest;
        if (isChanged && isOwned(contract)) {
            getProduct(contract).onInputChange();
            if (hasNewInterest) {
                getProduct(contract).selectLead(referenceData);
            }
        }
        return isChanged;
    }

    /** Precedes the reports of {@code engine}. Only those of periodic polls count toward durations. */
    public void beginPoll(int engine, boolean isPeriodic) {
        for (ProductMarks product : ownedProducts) {
            product.beginPoll(engine, isPeriodic);
        }
    }

    /** Applies and empties the reports of the owned contracts on {@code engine}. With {@code isCurrentDay} false they count as empty. */
    public void applyReports(int engine, boolean isCurrentDay) {
        for (ProductMarks product : ownedProducts) {
            product.applyReports(engine, isCurrentDay);
        }
    }

    /** Makes the contract's reports count as empty while their {@code markNumber} is lower. */
    public void requireMarkNumber(int contract, long markNumber) {
        ContractMark mark = getMark(contract);
        mark.markNumber = Math.max(mark.markNumber, markNumber);
    }

    /** Returns whether reports without trades and with unchanged quotes would change nothing. */
    public boolean isSettled() {
        for (ProductMarks product : ownedProducts) {
            if (!product.isSettled()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the owned contracts that have not expired, of one product or with {@code NOT_FOUND} of all. */
    public IntStream listActiveContracts(int product) {
        return IntStream.of(ownedContracts)
                .filter(contract -> !getMark(contract).isExpired
                        && (product == ReferenceData.NOT_FOUND
                                || getMark(contract).terms.product() == product));
    }

    /** The caller then confirms the marked contracts. */
    public void setOperatorMark(int contract, long price, boolean isWholeProduct) {
        getProduct(contract).setOperatorMark(getMark(contract), price, isWholeProduct);
    }

    /** Applies and confirms a mark from the contract's engine, unless that engine lacked a mark from shard 0, which is then the later one. */
    public void setForwardedMark(int contract, long price, long markNumber) {
        if (markNumber >= getMark(contract).markNumber) {
            getProduct(contract).setForwardedMark(getMark(contract), price);
        }
    }

    /** Applies a feed's prices for unexpired contracts of one owned product. */
    public void setFeedMarks(SortedMap<Integer, Long> pricesByContract) {
        getProduct(pricesByContract.firstKey()).setFeedMarks(pricesByContract);
    }

    /** Lets the evidence that a feed has overruled move the product's marks. */
    public void onFeedEnd(int product) {
        Objects.requireNonNull(marksByProduct[product]).rebaseSpreads();
    }

    /** Reduces the contract's range to its mark. */
    public void confirmMark(int contract) {
        getMark(contract).confirmMark();
    }

    /** Completes the import of an earlier release's marks, which have no leads or spreads. */
    public void measureSpreads() {
        selectLeads();
        Arrays.stream(ownedProducts).forEach(ProductMarks::rebaseSpreads);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (ContractReport report : reports) {
            report.writeSnapshot(output);
        }
        for (ProductMarks product : ownedProducts) {
            product.writeSnapshot(output);
        }
    }

    /** The reference data must be set first. */
    public void readSnapshot(DataInput input) throws IOException {
        for (ContractReport report : reports) {
            report.readSnapshot(input);
        }
        for (ProductMarks product : ownedProducts) {
            product.readSnapshot(input);
        }
    }

    private void addContract(int contract, boolean isNew) {
        Contract terms = referenceData.getContract(contract);
        reports[contract] = new ContractReport();
        if (!ownerFilter.test(referenceData.getOwnerEngine(terms.product()))) {
            return;
        }
        var mark = new ContractMark(contract, terms, reports[contract]);
        mark.beginDay(terms, referenceData.isExpired(contract));
        mark.isNew = isNew;
        marksByContract[contract] = mark;
        ProductMarks product = marksByProduct[terms.product()];
        if (product == null) {
            marksByProduct[terms.product()] = new ProductMarks(mark);
        } else {
            product.addContract(mark);
        }
    }

    /** A product's {@code mark_volume} counts lots of its largest contract. */
    private void updateVolumes() {
        long[] largestWeights = new long[referenceData.getProductCount()];
        for (int contract = 0; contract < reports.length; contract++) {
            Contract terms = referenceData.getContract(contract);
            int weight = referenceData.isExpired(contract) ? 1 : terms.weight();
            largestWeights[terms.product()] = Math.max(largestWeights[terms.product()], weight);
        }
        for (int contract = 0; contract < reports.length; contract++) {
            Contract terms = referenceData.getContract(contract);
            long weightedLots =
                    referenceData.getProduct(terms.product()).markVolume() * largestWeights[terms.product()];
            int volume = (int) Math.min(Bounds.MAX_MARK_VOLUME, (weightedLots + terms.weight() - 1) / terms.weight());
            reports[contract].setVolume(volume);
            if (isOwned(contract)) {
                getMark(contract).evidence.setVolume(volume);
            }
        }
    }

    private void selectLeads() {
        for (ProductMarks product : ownedProducts) {
            product.selectLead(referenceData);
        }
    }

    private ContractMark getMark(int contract) {
        return Objects.requireNonNull(marksByContract[contract]);
    }

    private ProductMarks getProduct(int contract) {
        return Objects.requireNonNull(marksByProduct[getMark(contract).terms.product()]);
    }
}
