package io.tidemark.ledger.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.DecisionOrder;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that were all decided at one ledger time, as behind a paused node, and arrive in any order (B508). */
class DecisionOrderTest {
    private final TestExchange exchange = TestExchange.createDefault();
    private long decisionTimeNs;
    private int commandCount;

    @BeforeEach
    void passTheDecisionTime() {
        decisionTimeNs = getLedger().getLogTimeNs();
        exchange.cluster.runFor(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restrictionWinsInAnUnknownOrder(boolean isReleaseFirst) {
        for (boolean isRestricted : new boolean[] {!isReleaseFirst, isReleaseFirst}) {
            Change.Status expectedStatus =
                    isRestricted || isReleaseFirst ? Change.Status.COMPLETED : Change.Status.REJECTED;
            assertThat(submitCommand(createKillSwitch(isRestricted), null)).isEqualTo(expectedStatus);
            assertThat(submitCommand(new Command.SetHalt(null, isRestricted), null))
                    .isEqualTo(expectedStatus);
            assertThat(submitCommand(new Command.SetHalt("X", isRestricted), null))
                    .isEqualTo(expectedStatus);
            assertThat(submitCommand(new Command.SetCloseExemption("SMALL", !isRestricted), null))
                    .isEqualTo(expectedStatus);
        }
    }

    /** Each arrival is a sender, its decision number, and + for a block or - for a release. */
    @ParameterizedTest
    @CsvSource({
        "A1- A2+, true",
        "A2+ A1-, true",
        "A1+ A2-, false",
        "A2- A1+, false",
        "A3- A1- A2+, false",
        "A2- B1+, true",
        "B1+ A2-, true",
        "B1+ A1+ A2-, true"
    })
    void lastDecisionOfASenderStandsUnlessAnotherHasBlocked(String arrivals, boolean expectedIsBlocked) {
        for (String arrival : arrivals.split(" ", -1)) {
            submitCommand(
                    createKillSwitch(arrival.endsWith("+")),
                    new DecisionOrder(arrival.substring(0, 1), Long.parseLong(arrival.substring(1, 2))));
        }

        assertThat(getLedger().listKillSwitches()).hasSize(expectedIsBlocked ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1"})
    void lastValueOfASenderStands(int firstArrival, int secondArrival) {
        for (int number : new int[] {firstArrival, secondArrival}) {
            submitCommand(new Command.SetMaxOrderQuantity("X", 10L * number), new DecisionOrder("A", number));
        }

        assertThat(getLedger().getExchange().products().get(0).maxOrderQuantity())
                .isEqualTo(20);
    }

    @Test
    void senderWhoseClockWasSetBackIsNotRejected() {
        submitCommand(createKillSwitch(false), new DecisionOrder("A", 9));
        passTheDecisionTime();

        assertThat(submitCommand(createKillSwitch(true), new DecisionOrder("A", 1)))
                .isEqualTo(Change.Status.COMPLETED);
        assertThat(submitCommand(createKillSwitch(false), new DecisionOrder("A", 2)))
                .isEqualTo(Change.Status.COMPLETED);
    }

    @Test
    void markConflictsOnlyWithMarksOfItsContract() {
        long price = Prices.parse("101");
        submitCommand(new Command.SetMark("X1", price), new DecisionOrder("A", 3));

        assertThat(submitCommand(new Command.SetMark("X2", price), new DecisionOrder("A", 2)))
                .isEqualTo(Change.Status.COMPLETED);
        assertThat(submitCommand(new Command.SetProductMark("X2", price), new DecisionOrder("A", 1)))
                .isEqualTo(Change.Status.REJECTED);
    }

    /** B631: a repetition of these commands must not report that they are in force. */
    @Test
    void settlementSupersedesOnlyTheSettingsOfItsTradingDay() {
        Command exemption = new Command.SetCloseExemption("SMALL", /* exempt= */ true);
        Command mark = new Command.SetMark("X1", Prices.parse("101"));
        List<Command> commands = List.of(exemption, mark, createKillSwitch(true));
        commands.forEach(exchange::executeCommand);
        assertThat(commands).map(getLedger()::isSuperseded).containsExactly(false, false, false);

        exchange.executeCommand(Command.Settle.createAtMarks());
        assertThat(commands).map(getLedger()::isSuperseded).containsExactly(true, true, false);

        exchange.executeCommand(exemption);
        assertThat(commands).map(getLedger()::isSuperseded).containsExactly(false, true, false);
    }

    private Change.Status submitCommand(Command command, @Nullable DecisionOrder order) {
        String key = "decision-" + ++commandCount;
        exchange.sendCommand(new LedgerRequest.Submit(key, command, decisionTimeNs, order));
        exchange.cluster.runFor(Duration.ofSeconds(1));
        exchange.cluster.restoreSecondReplicas();
        return exchange.getChange(key).status();
    }

    private Ledger getLedger() {
        return exchange.cluster.getLedger(0);
    }

    private static Command createKillSwitch(boolean isEngaged) {
        return new Command.SetKillSwitch(Scope.MEMBER, "SMALL", isEngaged);
    }
}
