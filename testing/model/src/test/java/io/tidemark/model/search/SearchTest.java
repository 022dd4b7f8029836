package io.tidemark.model.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.model.check.Property;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchTest {
    private final Model model = new Model();

    @Test
    void visitsEachReachableStateOnce() {
        for (int index = 0; index < 7; index++) {
            Variable counter = model.createVariable(-2);
            model.addAction("increment", () -> counter.get() < 2, () -> counter.add(1));
            model.addAction("reset", () -> true, () -> counter.set(-2));
        }

        assertThat(Search.checkModel(model)).isEqualTo(new Outcome((int) Math.pow(5, 7), null, List.of()));
    }

    @Test
    void reportsAShortestTraceInChannelOrder() {
        Variable digits = model.createVariable(0);
        Channel<Integer> channel = model.createChannel();
        channel.send(1);
        model.addAction("send 2", () -> channel.size() == 1, () -> channel.send(2));
        model.addReceiver("counter", channel, digit -> digits.set(digits.get() * 10 + digit));
        model.addAssertion(Property.WITHIN_CAPACITY, () -> digits.get() < 10);

        Outcome outcome = Search.checkModel(model);

        assertThat(outcome.trace()).containsExactly("send 2", "counter receives 1", "counter receives 2");
    }

    @Test
    void failingActionIsReportedWithItsTrace() {
        Variable divisor = model.createVariable(1);
        model.addAction("decrement", () -> divisor.get() > 0, () -> divisor.add(-1));
        model.addAction("divide", () -> true, () -> divisor.set(1 / divisor.get()));

        assertThatThrownBy(() -> Search.checkModel(model))
                .hasMessage("action 'divide' failed after:\ndecrement")
                .hasCauseInstanceOf(ArithmeticException.class);
    }
}
