package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EngineStatusDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** The engines that each gateway has reported as unresponsive. No request waits for the confirmation of a fill on those. */
public final class UnreachableEngines {
    private final Shard shard;
    private final Members members;
    private final BitSet[] enginesByGateway;

    public UnreachableEngines(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
        enginesByGateway = new BitSet[shard.layout.gatewayCount()];
        Arrays.setAll(enginesByGateway, gateway -> new BitSet());
    }

    public void onStatus(int gateway, EngineStatusDecoder status) {
        enginesByGateway[gateway].set(status.engine(), status.reachable() != Flag.TRUE);
    }

    /** Returns false if the account has unconfirmed lots on an engine that its gateway cannot reach. */
    public boolean isConfirmationExpected(AccountCredit credit) {
        BitSet engines = enginesByGateway[shard.getReferenceData().getAccountGateway(credit.account)];
        PositionStore reported = members.getAccountPositions();
        PositionStore confirmed = members.getHedgeCredits().getConfirmedPositions();
        return engines.isEmpty()
                || (hasEqualLots(reported, confirmed, credit.account, engines)
                        && hasEqualLots(confirmed, reported, credit.account, engines));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (BitSet engines : enginesByGateway) {
            Snapshots.writeBits(output, engines);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (BitSet engines : enginesByGateway) {
            Snapshots.readBits(input, engines);
        }
    }

    /** Compares the contracts on {@code engines} that {@code first} has. */
    private boolean hasEqualLots(PositionStore first, PositionStore second, int account, BitSet engines) {
        for (int entry = 0; entry < first.getEntryCount(account); entry++) {
            int contract = first.getEntryContract(account, entry);
            if (engines.get(shard.getReferenceData().getContract(contract).engine())
                    && (first.getEntryLongLots(account, entry)
                                    != second.getLots(account, contract, /* longSide= */ true)
                            || first.getEntryShortLots(account, entry)
                                    != second.getLots(account, contract, /* longSide= */ false))) {
                return false;
            }
        }
        return true;
    }
}
