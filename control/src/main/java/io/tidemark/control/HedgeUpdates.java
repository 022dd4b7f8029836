package io.tidemark.control;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Spread;
import java.util.stream.IntStream;

/** Handles the commands that change a spread or a calendar charge. */
final class HedgeUpdates {
    private HedgeUpdates() {}

    /** Throws an {@link InvalidInputException} that names the bad field. */
    static ReferenceUpdate createUpdate(Command.HedgeCommand command, ReferenceData data) {
        if (command instanceof Command.SetCalendarCharge charge) {
            return new ReferenceUpdate.SetCalendarCharge(charge.product(), charge.calendarCharge());
        } else if (command instanceof Command.SetSpread change) {
            int index = requireSpread(change.legs(), data);
            Spread current = data.getSpreads().get(index);
            return new ReferenceUpdate.SetSpread(
                    index,
                    new Spread(
                            current.productA(),
                            current.ratioA(),
                            current.productB(),
                            current.ratioB(),
                            change.creditRate()));
        }
        return new ReferenceUpdate.RemoveSpread(requireSpread(((Command.RemoveSpread) command).legs(), data));
    }

    static String describeCommand(Command.HedgeCommand command) {
        if (command instanceof Command.SetCalendarCharge charge) {
            return "Set the " + describeSetting(command) + " to " + Money.format(charge.calendarCharge());
        } else if (command instanceof Command.SetSpread change) {
            return "Set the credit rate of the " + describeSetting(command) + " to "
                    + Decimals.format(change.creditRate(), Bounds.RATE_SCALE);
        }
        return "Remove the " + describeSetting(command);
    }

    static String describeSetting(Command.HedgeCommand command) {
        if (command instanceof Command.SetCalendarCharge charge) {
            return "calendar charge of " + Bounds.formatName(charge.product());
        }
        return describeSpread(
                command instanceof Command.SetSpread change ? change.legs() : ((Command.RemoveSpread) command).legs());
    }

    /** The result does not depend on the order of the legs. */
    private static String describeSpread(Command.SpreadLegs legs) {
        String legA = legs.ratioA() + " " + Bounds.formatName(legs.productA());
        String legB = legs.ratioB() + " " + Bounds.formatName(legs.productB());
        return "spread of "
                + (legs.productA().compareTo(legs.productB()) < 0 ? legA + " and " + legB : legB + " and " + legA);
    }

    private static int requireSpread(Command.SpreadLegs legs, ReferenceData data) {
        var key = new Spread(
                data.requireProduct(legs.productA()),
                legs.ratioA(),
                data.requireProduct(legs.productB()),
                legs.ratioB(),
                /* creditRate= */ 0);
        return IntStream.range(0, data.getSpreads().size())
                .filter(index -> data.getSpreads().get(index).listLegs().equals(key.listLegs()))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("there is no " + describeSpread(legs)));
    }
}
