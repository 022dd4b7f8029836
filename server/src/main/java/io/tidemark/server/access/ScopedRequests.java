package io.tidemark.server.access;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.CommandKeys;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.user.User;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.session.RoleService;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests that {@link Authorization} has permitted, within the member and the accounts of {@code user}. Any other account
 * counts as unknown. Event-loop thread only.
 */
public record ScopedRequests(RoleService service, User user) {
    /** Returns {@code request} as it is logged, with the key of its sender's member. Any thread may call. */
    public LedgerRequest.Submit qualifyCommand(LedgerRequest.Submit request) {
        return new LedgerRequest.Submit(
                CommandKeys.qualifyKey(user.member(), request.key()),
                request.command(),
                request.decisionTimeNs(),
                request.decisionOrder());
    }

    /** Returns the engine's log commands for {@code request}. */
    public List<byte[]> encodeCancelAll(CancelRequest.CancelAll request) {
        var engine = (GroupView.EngineView) service.getView();
        if (user.accounts() == null) {
            return engine.encodeCancelAll(request);
        }
        List<CancelRequest.Retraction> retractions = Objects.requireNonNullElse(request.retractions(), List.of());
        Bounds.checkRange("the number of retractions", retractions.size(), 0, Bounds.MAX_GATEWAY_COUNT);
        Map<Integer, CancelRequest.Retraction> retractionsByGateway = new HashMap<>();
        for (CancelRequest.Retraction retraction : retractions) {
            if (retractionsByGateway.put(retraction.gateway(), retraction) != null) {
                throw new InvalidInputException("retractions has gateway " + retraction.gateway() + " twice");
            }
        }
        return streamAccounts(request.account())
                .mapToObj(account -> new CancelRequest.CancelAll(
                        request.member(),
                        getData().getAccountName(account),
                        Stream.ofNullable(retractionsByGateway.get(getData().getAccountGateway(account)))
                                .toList()))
                .flatMap(part -> engine.encodeCancelAll(part).stream())
                .toList();
    }

    /** Starts to read the result of {@code request}, which completes on the event loop. */
    public CompletableFuture<?> startQuery(AdminRequest<?> request) {

        Object result = user.member() == null ? null : findMemberResult(request, user.member());
        result = result == null && user.accounts() != null ? findAccountResult(request) : result;
        return result == null
                ? service.startQuery(request, user::hasAccount)
                : CompletableFuture.completedFuture(result);
    }

    public UserInfo describeUser() {
        return UserInfo.create(user, getData().getAccountCount(), getData()::getAccountName);
    }

    /** Returns null for a request that names its member, or concerns none. */
    private @Nullable Object findMemberResult(AdminRequest<?> request, String member) {
        if (!(service.getView() instanceof GroupView.LedgerView ledger)) {
            return null;
        } else if (request instanceof LedgerRequest.Submit submit) {
            return removeMember(ledger.getOutcome(qualifyCommand(submit)));
        } else if (request instanceof LedgerRequest.GetChange query) {
            return removeMember(ledger.getChange(CommandKeys.qualifyKey(member, query.key())));
        } else if (request instanceof LedgerRequest.ListChanges query) {
            return ledger.listMemberChanges(member, query).stream()
                    .map(ScopedRequests::removeMember)
                    .toList();
        } else if (request instanceof LedgerRequest.ListKillSwitches) {
            return selectKillSwitches(ledger.listKillSwitches(), member);
        }
        return null;
    }

    /** Returns null for a request that concerns no account, or that the archive serves. */
    private @Nullable Object findAccountResult(AdminRequest<?> request) {
        GroupView view = service.getView();
        if (request instanceof GatewayQuery.ListOrders query) {
            return ((GroupView.GatewayView) view).listOrders(query, user::hasAccount);
        } else if (request instanceof GatewayQuery.ListPositions query) {
            return ((GroupView.GatewayView) view).listPositions(query, user::hasAccount);
        } else if (request instanceof UsageQuery<?> query) {
            return query.readWithin(view, user::hasAccount);
        } else if (request instanceof LedgerRequest.ListAccounts query) {
            return ((GroupView.LedgerView) view).listAccounts(query, user::hasAccount);
        } else if (request instanceof LedgerRequest.LocateMember query) {
            return new ExchangeInfo.MemberLocation(
                    service.getLayout().getOwnerShard(user.getMemberIndex()),
                    streamAccounts(query.account())
                            .map(getData()::getAccountGateway)
                            .distinct()
                            .sorted()
                            .boxed()
                            .toList());
        } else if (request instanceof CancelRequest query) {
            return streamAccounts(query.account())
                    .mapToObj(getData()::getAccountName)
                    .flatMap(account ->
                            ((GroupView.EngineView) view).listAwaitedGateways(query.member(), account).stream())
                    .distinct()
                    .sorted()
                    .toList();
        }
        return null;
    }

    /** Returns the account {@code name}, or if that is null all of the user's list whose addition has reached this group. */
    private IntStream streamAccounts(@Nullable String name) {
        AccountSet accounts = Objects.requireNonNull(user.accounts());
        if (name == null) {
            return accounts.streamAccounts()
                    .filter(account -> account < getData().getAccountCount());
        }
        int account = getData().findAccount(name);
        if (account == ReferenceData.NOT_FOUND || !accounts.containsAccount(account)) {
            throw new InvalidInputException(user + " has no account " + Decimals.quote(name));
        }
        return IntStream.of(account);
    }

    private List<ExchangeInfo.KillSwitchInfo> selectKillSwitches(
            List<ExchangeInfo.KillSwitchInfo> switches, String member) {
        ReferenceData data = getData();
        var ownGroups = new BitSet();
        if (switches.stream().anyMatch(row -> row.scope() == Scope.GROUP)) {
            IntStream.range(0, data.getAccountCount())
                    .filter(account -> data.getAccountMember(account) == user.getMemberIndex())
                    .map(data::getAccountGroup)
                    .filter(group -> group != ReferenceData.NO_GROUP)
                    .forEach(ownGroups::set);
        }
        return switches.stream()
                .filter(row -> switch (row.scope()) {
                    case MEMBER -> row.id().equals(member);
                    case GROUP -> ownGroups.get(data.requireGroup(row.id()));
                    case ACCOUNT -> data.getAccountMember(data.requireAccount(row.id())) == user.getMemberIndex();
                })
                .toList();
    }

    private ReferenceData getData() {
        return service.getReferenceData();
    }

    private static Change removeMember(Change change) {
        return change.withKey(CommandKeys.removeMember(change.key()));
    }
}
