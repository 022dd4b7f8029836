package io.tidemark.simulation.check;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.user.User;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Product;
import io.tidemark.simulation.SimulatedExchange;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A value that a command sets, and that can be read at every gateway and engine.
 *
 * @param condition tests a group's reference data and its token hashes by member
 */
public record RandomSetting(String name, BiPredicate<ReferenceData, UnaryOperator<@Nullable String>> condition) {

    /** Returns what {@code command} sets, or null if it is of another kind. */
    public static @Nullable RandomSetting findSetting(Command command) {
        if (command instanceof Command.SetMemberToken token) {
            return new RandomSetting(
                    "token of " + token.member(),
                    (data, tokenHashes) -> token.tokenHash().equals(tokenHashes.apply(token.member())));
        } else if (command instanceof Command.SetMarginRate rate) {
            return createForProduct("margin rate", rate.product(), terms -> terms.marginRate() == rate.marginRate());
        } else if (command instanceof Command.SetMaxOrderQuantity size) {
            return createForProduct("order size", size.product(), terms -> terms.maxOrderQuantity() == size.quantity());
        }
        return null;
    }

    /** Returns whether {@code command} completes only once every gateway has it. */
    public static boolean mayRevokeAccess(Command command) {
        return command instanceof Command.SetMemberToken
                || command instanceof Command.SetUserToken
                || command instanceof Command.ChangeUser
                || command instanceof Command.RemoveUser;
    }

    public boolean isAppliedAt(SimulatedExchange exchange, int group) {
        int index = exchange.getLayout().getIndexInRole(group);
        if (exchange.getLayout().getRole(group) == Role.GATEWAY) {
            var gateway = exchange.getGateway(index);
            return condition.test(
                    gateway.getReferenceData(),
                    member -> findTokenHash(gateway.getView(), gateway.getReferenceData(), member));
        }
        var engine = exchange.getEngine(index);
        return condition.test(
                engine.getReferenceData(), member -> findTokenHash(engine, engine.getReferenceData(), member));
    }

    public static @Nullable String findTokenHash(GroupView view, ReferenceData data, String member) {
        User user = view.getUsers().findById(data.findMember(member));
        return user == null ? null : user.tokenHash();
    }

    private static RandomSetting createForProduct(String term, String product, Predicate<Product> condition) {
        return new RandomSetting(
                term + " of " + product,
                (data, tokenHashes) -> condition.test(data.getProduct(data.requireProduct(product))));
    }
}
