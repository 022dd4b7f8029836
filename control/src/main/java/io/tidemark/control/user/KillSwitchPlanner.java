package io.tidemark.control.user;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.KillSwitchEncoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import org.jspecify.annotations.Nullable;

/** Validates the commands that set a kill switch of the exchange's or of a member's level. It changes no state. */
public record KillSwitchPlanner(ExchangeSettings settings) {
    private record Target(PartyType partyType, int party, boolean isOfMember, boolean isEngaged) {}

    /** Returns the {@code KillSwitch}, or null if {@code command} is of another kind. */
    public byte @Nullable [] planMessage(Command command) {
        Target target = findTarget(command);
        return target == null
                ? null
                : Messages.encode(
                        new KillSwitchEncoder(),
                        killSwitch -> killSwitch
                                .party(target.party())
                                .partyType(target.partyType())
                                .engaged(Messages.toFlag(target.isEngaged()))
                                .ofMember(Messages.toFlag(target.isOfMember())));
    }

    /** Returns a remark if the valid {@code command} releases a switch whose party the other level still blocks, or else an empty string. */
    public String describeRemainingBlock(Command command) {
        Target target = findTarget(command);
        if (target == null || target.isEngaged()) {
            return "";
        }
        boolean isOfMember = !target.isOfMember();
        boolean isBlocked = target.partyType() == PartyType.ACCOUNT
                ? settings.isBlocked(target.party(), isOfMember)
                : settings.listBlocked(target.partyType(), isOfMember).anyMatch(party -> party == target.party());
        return isBlocked ? "still blocked by the " + (isOfMember ? "member's own" : "exchange's") + " kill switch" : "";
    }

    private @Nullable Target findTarget(Command command) {
        ReferenceData referenceData = settings.getReferenceData();
        if (command instanceof Command.SetKillSwitch killSwitch) {
            int party = switch (killSwitch.scope()) {
                case MEMBER -> referenceData.requireMember(killSwitch.id());
                case GROUP -> referenceData.requireGroup(killSwitch.id());
                case ACCOUNT -> referenceData.requireAccount(killSwitch.id());
            };
            return new Target(
                    PartyType.valueOf(killSwitch.scope().name()), party, /* isOfMember= */ false, killSwitch.engaged());
        } else if (command instanceof Command.SetMemberKillSwitch killSwitch) {
            int member = referenceData.requireMember(killSwitch.member());
            String account = killSwitch.account();
            return new Target(
                    account == null ? PartyType.MEMBER : PartyType.ACCOUNT,
                    account == null
                            ? member
                            : UserPlanner.requireOwnAccount(referenceData, killSwitch.member(), account),
                    /* isOfMember= */ true,
                    killSwitch.engaged());
        }
        return null;
    }
}
