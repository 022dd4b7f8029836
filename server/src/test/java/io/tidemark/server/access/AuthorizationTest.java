package io.tidemark.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.LogonDecoder;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who may send each request, command and frame. A type without a row fails the test. */
class AuthorizationTest {
    private static final Map<String, Set<String>> REQUESTS = TestUsers.parseTable("""
            all | GetExchange, ListSpreads, GetLeaderTime
            operator price_feed | FeedMarks
            readers | ListOrders, ListPositions, ListAccounts, LocateMember
            readers | ListProtections, ListFills, ListAccountProfits, ListSettledPositions
            readers | ListWarnings, ListUsage, PreviewOrder
            operator read_only member trader risk viewer | GetHeldFunds, ListFunds, GetStatement, ListTransfers
            operator member trader limited_trader risk | CancelAll, ListAwaitedGateways
            operator risk | CheckAccountLimits
            operator read_only risk | ListUsers, ListAccountLimits, ListKillSwitches, ListChanges, GetChange, GetLedgerTime
            operator read_only | GetCounters, GetActivity, ListCreditChecks, GetIdleLots, ListWorkingLots, GetEngineProgress
            operator read_only | GetTransfer, FindTrade, ListLimits, ListStatements, PreviewSettlement, ListLeads, GetLedgerProgress
            """);

    private static final Map<String, Set<String>> COMMANDS = TestUsers.parseTable("""
            operator risk | AddUser, ChangeUser, SetUserToken, RemoveUser, SetMemberToken, SetMemberKillSwitch, SetAccountLimits
            operator | SetMark, SetProductMark, SetLead, SetMarkVolume, SetMarkSource, ConfirmMarks, SetMarginRate, SetPositionLimit
            operator | SetMaxOrderQuantity, SetHalt, SetPriceLimits, AddListings, AddMember, AddAccounts, SetKillSwitch
            operator | SetCloseExemption, ReleaseGains, Settle, SetSpread, RemoveSpread, SetCalendarCharge
            operator | Liquidate, EnterTrade, TransferPosition, BustTrade, SetGroup
            operator | SetPriceBand, SetMaxOrderValue, SetRateLimit
            operator | MoveAccount, MoveAllAccounts
            nobody | ImportUsers
            """);

    /** Every other template id is refused. */
    private static final Map<String, Set<String>> GATEWAY_FRAMES = TestUsers.parseTable("""
            all | Heartbeat, DirectoryRequest, AdminCall
            readers | OpenSession
            member trader limited_trader | RequestBatch, Transfer
            operator | HandoverRequest
            """);

    private static final Map<String, Set<String>> OTHER_FRAMES = TestUsers.parseTable("""
            all | Heartbeat, DirectoryRequest, AdminCall
            readers | OpenSession
            operator | RequestBatch, Transfer, HandoverRequest
            """);

    @Test
    void eachRequestHasItsRule() {
        checkTable(
                REQUESTS,
                streamRecords(AdminRequest.class)
                        .filter(type -> type != LedgerRequest.Submit.class && type != LedgerRequest.IsSuperseded.class),
                request -> (AdminRequest<?>) request);
    }

    @Test
    void eachCommandHasItsRule() {
        checkTable(
                COMMANDS, streamRecords(Command.class), command -> new LedgerRequest.Submit("key", (Command) command));
    }

    @Test
    void onlyItsSenderAndTheExchangeAskWhetherACommandIsSuperseded() {
        Map<String, Set<String>> table = new TreeMap<>(COMMANDS);
        table.replaceAll((command, users) ->
                users.contains("risk") ? Set.of("operator", "read_only", "risk") : Set.of("operator", "read_only"));
        checkTable(table, streamRecords(Command.class), command -> new LedgerRequest.IsSuperseded((Command) command));
    }

    @ParameterizedTest
    @EnumSource(Role.class)
    void eachFrameHasItsRule(Role role) throws ReflectiveOperationException {
        Map<Integer, Set<String>> usersByTemplate = new TreeMap<>();
        for (var row : (role == Role.GATEWAY ? GATEWAY_FRAMES : OTHER_FRAMES).entrySet()) {
            Class<?> decoder = Class.forName(LogonDecoder.class.getPackageName() + "." + row.getKey() + "Decoder");
            usersByTemplate.put(decoder.getField("TEMPLATE_ID").getInt(null), row.getValue());
        }
        IntStream.range(0, 1_000)
                .forEach(templateId -> assertThat(TestUsers.selectNames(
                                user -> catchThrowable(() -> Authorization.checkFrame(user, role, templateId)) == null))
                        .as("the senders of templateId %d", templateId)
                        .isEqualTo(usersByTemplate.getOrDefault(templateId, Set.of())));
    }

    @Test
    void nobodyRemovesOrChangesItself() {
        for (User user : List.of(TestUsers.USERS_BY_NAME.get("operator"), TestUsers.USERS_BY_NAME.get("risk"))) {
            for (Command command : List.of(
                    new Command.RemoveUser(user.member(), user.name()),
                    new Command.ChangeUser(user.member(), user.name(), AccessRole.VIEWER, null, null))) {
                assertThat(Authorization.findDenial(user, new LedgerRequest.Submit("key", command)))
                        .contains("another user must");
            }
        }
    }

    /** A request that names another member, or none, is the exchange's alone. */
    private static void checkTable(
            Map<String, Set<String>> table, Stream<Class<?>> records, Function<Object, AdminRequest<?>> requestOf) {
        List<Class<?>> types = records.toList();
        assertThat(table.keySet())
                .containsExactlyInAnyOrderElementsOf(
                        types.stream().map(Class::getSimpleName).toList());
        for (Class<?> type : types) {
            Set<String> expected = table.get(type.getSimpleName());
            for (String member : Arrays.asList(TestUsers.MEMBER, "OTHER", null)) {
                Object value = createValue(type, member);
                boolean isOwn = value.equals(createValue(type, TestUsers.MEMBER));
                assertThat(TestUsers.selectNames(
                                user -> Authorization.findDenial(user, requestOf.apply(value)) == null))
                        .as("the senders of %s", value)
                        .isEqualTo(isOwn ? expected : TestUsers.selectExchangeUsers(expected));
            }
        }
    }

    private static Stream<Class<?>> streamRecords(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses())
                        .flatMap(AuthorizationTest::streamRecords)
                        .distinct();
    }

    /** Returns an instance in which each component {@code member} has that value, and the other optional ones are null. */
    private static Object createValue(Class<?> type, @Nullable String member) {
        if (!type.isRecord()) {
            return type.isEnum()
                    ? type.getEnumConstants()[0]
                    : Map.<Class<?>, Object>of(
                                    String.class,
                                    "name",
                                    List.class,
                                    List.of(),
                                    int.class,
                                    1,
                                    long.class,
                                    1L,
                                    boolean.class,
                                    true)
                            .get(type);
        }
        List<@Nullable Object> arguments = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            boolean isOptional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            arguments.add(
                    component.getName().equals("member")
                            ? member
                            : isOptional ? null : createValue(component.getType(), member));
        }
        try {
            return type.getConstructor(Stream.of(type.getRecordComponents())
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(arguments.toArray());
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("cannot create a " + type, error);
        }
    }
}
