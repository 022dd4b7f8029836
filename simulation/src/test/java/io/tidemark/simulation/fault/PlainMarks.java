package io.tidemark.simulation.fault;

import io.tidemark.margin.Contract;
import io.tidemark.margin.ReferenceData;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** The mark rule of docs/formats.md in its plainest form: each contract has one price per weighted lot of its window. */
final class PlainMarks {
    private final ReferenceData data;
    private final List<Deque<Long>> windows;
    private final long[] anchors;

    PlainMarks(ReferenceData data) {
        this.data = data;
        anchors = new long[data.getContractCount()];
        windows = Stream.<Deque<Long>>generate(ArrayDeque::new)
                .limit(anchors.length)
                .toList();
        for (int contract = 0; contract < anchors.length; contract++) {
            setAnchor(contract, data.getContract(contract).settlementPrice());
        }
    }

    long getAnchor(int contract) {
        return anchors[contract];
    }

    void setAnchor(int contract, long price) {
        int maxWeight = data.getContracts().stream()
                .filter(other -> other.product() == data.getContract(contract).product())
                .mapToInt(Contract::weight)
                .max()
                .orElseThrow();
        anchors[contract] = price;
        windows.get(contract).clear();
        Stream.generate(() -> price).limit(20L * maxWeight).forEach(windows.get(contract)::add);
    }

    void addTrade(int firstAccount, int secondAccount, int tradedContract, long price, long lots) {
        int group = data.getAccountGroup(firstAccount);
        if (data.getAccountMember(firstAccount) == data.getAccountMember(secondAccount)
                || (group != ReferenceData.NO_GROUP && group == data.getAccountGroup(secondAccount))) {
            return;
        }
        Contract traded = data.getContract(tradedContract);
        for (int index = 0; index < anchors.length; index++) {
            Contract contract = data.getContract(index);
            long implied = contract.settlementPrice() + price - traded.settlementPrice();
            for (long lot = 0; contract.product() == traded.product() && lot < lots * traded.weight(); lot++) {
                windows.get(index).removeFirst();
                windows.get(index).addLast(Math.max(contract.lowerLimit(), Math.min(contract.upperLimit(), implied)));
            }
        }
    }

    long computeMark(int contract) {
        long tickSize = data.getContract(contract).tickSize();
        long moveSum = windows.get(contract).stream()
                .mapToLong(price -> price - anchors[contract])
                .sum();
        return anchors[contract] + moveSum / windows.get(contract).size() / tickSize * tickSize;
    }
}
