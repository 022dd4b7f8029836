package io.tidemark.trail;

import io.tidemark.client.core.CoreListener;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.ResumePoint;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.UserNames;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserNameDecoder;
import io.tidemark.trail.file.Checkpoint;
import io.tidemark.trail.file.Gap;
import io.tidemark.trail.file.PartBuffer;
import io.tidemark.trail.file.TrailLayout;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sorts the events of a drop-copy client into parts, until they are taken for a commit. */
final class EventCollector implements CoreListener {
    private static final Logger LOG = LoggerFactory.getLogger(EventCollector.class);
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    /** What one commit stores. */
    record Batch(
            List<PartBuffer> parts,
            List<Gap> gaps,
            List<Checkpoint.Progress> progress,
            List<Directory.Contract> contracts) {}

    private final EpochMicroClock clock = new SystemEpochMicroClock();
    private final UserNames userNames = new UserNames();
    private final List<GatewayCursor> cursors;
    private final List<Gap> gaps = new ArrayList<>();

    /** By day since 1970, times the number of parts, plus the part. */
    private final Long2ObjectHashMap<PartBuffer> parts = new Long2ObjectHashMap<>();

    private Directory directory;
    private int eventCount;

    EventCollector(Directory directory, Checkpoint checkpoint) {
        this.directory = directory;
        cursors = IntStream.range(0, directory.getLayout().gatewayCount())
                .mapToObj(gateway -> new GatewayCursor(gateway, checkpoint.getProgress(gateway)))
                .toList();
    }

    ResumePoint createResumePoint() {
        Map<Integer, Long> positions = new HashMap<>();
        cursors.forEach(cursor -> positions.put(positions.size(), cursor.getSessionPosition()));
        return new ResumePoint(directory.getClusterId(), positions);
    }

    int getEventCount() {
        return eventCount;
    }

    Batch takeBatch() {
        var batch = new Batch(
                List.copyOf(parts.values()),
                List.copyOf(gaps),
                cursors.stream().map(GatewayCursor::getProgress).toList(),
                directory.getContracts());
        parts.clear();
        gaps.clear();
        eventCount = 0;
        return batch;
    }

    @Override
    public void onEvent(int gateway, long requestId, AccountEventDecoder event) {
        if (event.actingVersion() < AccountEventDecoder.timeUsSinceVersion()) {
            throw new InvalidInputException("the events of gateway " + gateway
                    + " have no time; upgrade the cluster to release 0.5.0 or later");
        }
        if (!cursors.get(gateway).acceptEvent(event.timeUs())) {
            return;
        }
        Directory.Account account = Objects.requireNonNull(directory.findAccount(event.account()));
        long day = Math.floorDiv(event.timeUs(), MICROS_PER_DAY);
        int part = TrailLayout.getPart(account.name());
        PartBuffer buffer = parts.get(day * TrailLayout.PART_COUNT + part);
        if (buffer == null) {
            buffer = new PartBuffer(LocalDate.ofEpochDay(day), part);
            parts.put(day * TrailLayout.PART_COUNT + part, buffer);
        }
        String user =
                userNames.findName(account.member().index(), account.member().name(), event.userNumber());
        buffer.addEvent(gateway, event, account, Objects.requireNonNullElse(user, ""));
        eventCount++;
    }

    @Override
    public void onMoveNotice(int gateway, MoveNoticeDecoder notice) {
        cursors.get(gateway).skipNotice();
    }

    @Override
    public void onEventPosition(int gateway, long position) {
        Gap gap = cursors.get(gateway).advanceTo(position, clock.microTime());
        if (gap != null) {
            LOG.error("{}; raise log_retention_kib", gap.describeLoss());
            gaps.add(gap);
        }
    }

    @Override
    public void onResumeGap(int gateway, int accountCount) {
        cursors.get(gateway).onResumeGap();
    }

    @Override
    public void onCaughtUp(int gateway) {
        cursors.get(gateway).onCaughtUp(clock.microTime());
    }

    @Override
    public void onUserName(UserNameDecoder message) {
        userNames.addName(message);
    }

    @Override
    public boolean isAccountKnown(int account) {
        return directory.findAccount(account) != null;
    }

    @Override
    public boolean isContractKnown(int contract) {
        return contract < directory.getContracts().size();
    }

    @Override
    public void onDirectory(Directory reloaded) {
        directory = directory.withNamesOf(reloaded).withNewerContracts(reloaded);
    }

    @Override
    public void onRequestResult(int group, long requestId, Reason reason) {}

    @Override
    public void onTransferResult(long requestId, Reason reason) {}
}
