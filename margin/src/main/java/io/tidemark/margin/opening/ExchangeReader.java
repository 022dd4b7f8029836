package io.tidemark.margin.opening;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.GroupSpellings;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.csv.CsvReader;
import io.tidemark.reference.csv.CsvReader.Column;
import io.tidemark.reference.csv.ExchangeFile;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads and validates an exchange directory, as docs/formats.md specifies it. */
public final class ExchangeReader {
    private static final Pattern TOTAL_LABEL =
            Pattern.compile("(grand|sub)?[_.-]?totals?|sum", Pattern.CASE_INSENSITIVE);

    private final Path directory;
    private final ReferenceDataBuilder builder = ReferenceData.builder();
    private final List<Long> productLineNumbers = new ArrayList<>();
    private final List<Long> memberLineNumbers = new ArrayList<>();

    private ExchangeReader(Path directory) {
        this.directory = directory;
    }

    /** Returns the exchange, or throws an {@link InvalidInputException} that names the file, line and column. */
    public static Exchange read(Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new InvalidInputException(directory + ": no such exchange directory");
        }
        return new ExchangeReader(directory).readExchange();
    }

    /** Returns whether a spreadsheet's total row could have this name. */
    public static boolean isTotalLabel(String name) {
        return TOTAL_LABEL.matcher(name).matches();
    }

    private Exchange readExchange() {
        readFile(ExchangeFile.PRODUCTS, this::readProducts);
        readFile(ExchangeFile.CONTRACTS, this::readContracts);
        readFile(ExchangeFile.SPREADS, this::readSpreads);
        readFile(ExchangeFile.MEMBERS, this::readMembers);
        readFile(ExchangeFile.ACCOUNTS, this::readAccounts);
        readFile(ExchangeFile.LIMITS, this::readLimits);
        ReferenceData referenceData = builder.build();
        checkNotEmpty(ExchangeFile.CONTRACTS, referenceData.getContractCount());
        checkNotEmpty(ExchangeFile.ACCOUNTS, referenceData.getAccountCount());
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        readFile(ExchangeFile.POSITIONS, csv -> readPositions(csv, referenceData, positions));
        Exchange exchange = new Exchange(referenceData, positions.build());
        checkEquity(exchange);
        checkLeads(referenceData);
        checkNoTotalProduct(referenceData);
        checkNoTotalMember(referenceData);
        return exchange;
    }

    private void readFile(ExchangeFile file, Consumer<CsvReader> body) {
        Path path = file.getPath(directory);
        if (!file.isOptional() || Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
            CsvReader.read(path, file.getColumns(), body);
        } else {
            checkNoOtherLetterCase(path.getFileName().toString());
        }
    }

    /** A directory from a system that ignores letter case would otherwise lose its limits or positions silently. */
    private void checkNoOtherLetterCase(String expectedName) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                if (file.getFileName().toString().equalsIgnoreCase(expectedName)) {
                    throw new InvalidInputException(file + ": the file must be named " + expectedName);
                }
            }
        } catch (IOException error) {
            throw new InvalidInputException(directory + ": cannot be listed: " + error, error);
        }
    }

    private void readProducts(CsvReader csv) {
        Column name = csv.getColumn("product");
        Column marginRate = csv.getColumn("margin_rate");
        Column calendarCharge = csv.getColumn("calendar_charge");
        Column memberLimit = csv.getColumn("member_limit");
        Column groupLimit = csv.getColumn("group_limit");
        Column maxQuantity = csv.getColumn(ExchangeFile.MAX_ORDER_QUANTITY);
        Column lead = csv.getColumn(ExchangeFile.LEAD);
        Column markVolume = csv.getColumn(ExchangeFile.MARK_VOLUME);
        csv.forEachRow(() -> {
            productLineNumbers.add(csv.getLineNumber());
            builder.addProduct(new Product(
                    name.getString(),
                    marginRate.getDecimal(Bounds.RATE_SCALE),
                    calendarCharge.getMoney(),
                    memberLimit.getLong(),
                    groupLimit.getLong(),
                    maxQuantity.isEmpty() ? Bounds.MAX_ORDER_QUANTITY : maxQuantity.getLong(),
                    lead.getString(),
                    markVolume.isEmpty() ? Product.DEFAULT_MARK_VOLUME : markVolume.getLong()));
        });
    }

    private void readContracts(CsvReader csv) {
        ReferenceData defined = builder.build();
        Column name = csv.getColumn("contract");
        Column product = csv.getColumn("product");
        Column engine = csv.getColumn("engine");
        Column multiplier = csv.getColumn("multiplier");
        Column tickSize = csv.getColumn("tick_size");
        Column settlementPrice = csv.getColumn("settlement_price");
        Column lowerLimit = csv.getColumn("lower_limit");
        Column upperLimit = csv.getColumn("upper_limit");
        Column minMargin = csv.getColumn("min_margin");
        Column weight = csv.getColumn("weight");
        csv.forEachRow(() -> {
            var contract = new Contract(
                    name.getString(),
                    defined.requireProduct(product.getText()),
                    engine.getInt(),
                    multiplier.getPrice(),
                    tickSize.getPrice(),
                    settlementPrice.getPrice(),
                    lowerLimit.getPrice(),
                    upperLimit.getPrice(),
                    minMargin.getMoney(),
                    weight.getInt());
            contract.checkMarginFloor();
            builder.addContract(contract);
        });
    }

    private void readSpreads(CsvReader csv) {
        ReferenceData defined = builder.build();
        Column productA = csv.getColumn("product_a");
        Column ratioA = csv.getColumn("ratio_a");
        Column productB = csv.getColumn("product_b");
        Column ratioB = csv.getColumn("ratio_b");
        Column creditRate = csv.getColumn("credit_rate");
        csv.forEachRow(() -> builder.addSpread(new Spread(
                defined.requireProduct(productA.getText()),
                ratioA.getInt(),
                defined.requireProduct(productB.getText()),
                ratioB.getInt(),
                creditRate.getDecimal(Bounds.RATE_SCALE))));
    }

    private void readMembers(CsvReader csv) {
        Column name = csv.getColumn("member");
        Column equity = csv.getColumn("equity");
        csv.forEachRow(() -> {
            builder.addMember(new Member(name.getString(), equity.getMoney()));
            memberLineNumbers.add(csv.getLineNumber());
        });
    }

    private void readAccounts(CsvReader csv) {
        Column name = csv.getColumn("account");
        Column member = csv.getColumn("member");
        Column gateway = csv.getColumn("gateway");
        Column group = csv.getColumn("group");
        var spellings = new GroupSpellings(ReferenceData.builder().build());
        csv.forEachRow(() -> {
            builder.addAccount(name.getString(), member.getString(), gateway.getInt(), group.getString());
            spellings.addGroup(group.getString());
        });
    }

    private void readLimits(CsvReader csv) {
        record LimitKey(LimitScope scope, String owner, String product) {}
        Set<LimitKey> keys = new HashSet<>();
        Column scope = csv.getColumn("scope");
        Column owner = csv.getColumn("id");
        Column product = csv.getColumn("product");
        Column limit = csv.getColumn("limit");
        csv.forEachRow(() -> {
            var key =
                    new LimitKey(scope.getChoice(List.of(LimitScope.values())), owner.getString(), product.getString());
            builder.setLimit(key.scope(), key.owner(), key.product(), limit.getLong());
            if (!keys.add(key)) {
                throw new InvalidInputException("duplicate limit of %s '%s' in product '%s'"
                        .formatted(key.scope().getCode(), key.owner(), key.product()));
            }
        });
    }

    private static void readPositions(CsvReader csv, ReferenceData referenceData, CarriedPositions.Builder positions) {
        OpeningBooks books = new OpeningBooks(referenceData);
        Column accountName = csv.getColumn("account");
        Column contractName = csv.getColumn("contract");
        Column longLots = csv.getColumn("long");
        Column shortLots = csv.getColumn("short");
        csv.forEachRow(() -> {
            int account = referenceData.requireAccount(accountName.getText());
            int contract = referenceData.requireContract(contractName.getText());
            positions.add(account, contract, longLots.getLong(), shortLots.getLong());
            books.addPosition(account, contract, longLots.getLong(), shortLots.getLong());
        });
    }

    private void checkNotEmpty(ExchangeFile file, int rowCount) {
        if (rowCount == 0) {
            throw new InvalidInputException(file.getPath(directory) + ": at least one data row is required");
        }
    }

    private void checkLeads(ReferenceData data) {
        for (int index = 0; index < data.getProductCount(); index++) {
            try {
                data.checkLead(index);
            } catch (InvalidInputException error) {
                throw CsvReader.createError(
                        ExchangeFile.PRODUCTS.getPath(directory),
                        productLineNumbers.get(index),
                        String.valueOf(error.getMessage()));
            }
        }
    }

    /** A spreadsheet's total row can be a valid row. A real product of that name has a contract. */
    private void checkNoTotalProduct(ReferenceData data) {
        BitSet usedProducts = new BitSet();
        data.getContracts().forEach(contract -> usedProducts.set(contract.product()));
        for (int index = 0; index < data.getProductCount(); index++) {
            String name = data.getProduct(index).name();
            if (!usedProducts.get(index) && isTotalLabel(name)) {
                throw CsvReader.createError(
                        ExchangeFile.PRODUCTS.getPath(directory),
                        productLineNumbers.get(index),
                        "product '" + name + "' has no contract: remove the total row");
            }
        }
    }

    /** A total row would create a funded member. A real member of that name has an account. */
    private void checkNoTotalMember(ReferenceData data) {
        BitSet usedMembers = new BitSet();
        IntStream.range(0, data.getAccountCount()).map(data::getAccountMember).forEach(usedMembers::set);
        for (int index = 0; index < data.getMemberCount(); index++) {
            String name = data.getMember(index).name();
            if (!usedMembers.get(index) && isTotalLabel(name)) {
                throw CsvReader.createError(
                        ExchangeFile.MEMBERS.getPath(directory),
                        memberLineNumbers.get(index),
                        "member '" + name + "' has no account: remove the total row");
            }
        }
    }

    private void checkEquity(Exchange exchange) {
        long[] requirements = OpeningBooks.computeRequirements(exchange);
        for (int index = 0; index < requirements.length; index++) {
            Member member = exchange.referenceData().getMember(index);
            if (requirements[index] > member.equityCents()) {
                throw CsvReader.createError(
                        ExchangeFile.MEMBERS.getPath(directory),
                        memberLineNumbers.get(index),
                        "equity %s of member '%s' is below the margin requirement %s of its rows in positions.csv"
                                .formatted(
                                        Money.format(member.equityCents()),
                                        member.name(),
                                        Money.format(requirements[index])));
            }
        }
    }
}
