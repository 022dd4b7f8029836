package io.tidemark.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.client.MemberClient;
import io.tidemark.client.desk.MemberQueries;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleDependencyTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.tidemark");

    /** The classes in a frozen package that are not from the release's jar. */
    private static final DescribedPredicate<JavaClass> IMPORTERS = DescribedPredicate.describe(
            "are importers",
            type -> type.getName().startsWith("io.tidemark.frozen.")
                    && Files.exists(Path.of(
                            "../../upgrade/src/main/java",
                            type.getName().replace('.', '/').replaceFirst("\\$.*", "") + ".java")));

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            protocol    | protocol
            verifier    | verifier
            reference   | protocol
            margin      | protocol reference
            marks       | protocol reference
            control     | protocol reference
            escrow      | protocol reference margin
            replication | protocol
            fix         | protocol reference escrow replication
            gateway     | protocol reference margin marks escrow replication fix
            engine      | protocol reference marks escrow replication
            ledger      | protocol reference margin marks control escrow replication
            upgrade     | protocol replication frozen
            frozen      | frozen
            client      | protocol
            recovery    | protocol reference margin escrow replication gateway engine ledger upgrade client server
            trail       | protocol reference client
            server      | protocol reference margin marks escrow replication fix gateway engine ledger upgrade client trail
            workload    | protocol reference margin client
            audit       | protocol reference margin marks escrow replication gateway engine ledger upgrade client server workload
            simulation  | protocol reference margin marks escrow replication gateway engine ledger client server recovery workload audit
            """)
    void moduleDependsOnlyOnTheModulesBelowIt(String module, String allowedModules) {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(module))
                .and(not(IMPORTERS))
                .should()
                .dependOnClassesThat(resideInAPackage("io.tidemark..")
                        .and(not(resideInAnyPackage(toPackages(module + " " + allowedModules)))))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.tidemark.(**)")
                .should()
                .beFreeOfCycles()
                // The only cycle is between client and client.desk. Both classes are in the published API.
                .ignoreDependency(MemberClient.class, MemberQueries.class)
                .check(CLASSES.that(
                        not(resideInAPackage("io.tidemark.frozen..")).or(IMPORTERS)));
    }

    @Test
    void importersUseNoClassOfTodaysStateMachines() {
        noClasses()
                .that(IMPORTERS)
                .should()
                .dependOnClassesThat(resideInAPackage("io.tidemark..")
                        .and(not(resideInAnyPackage(toPackages("frozen upgrade protocol")))))
                .check(CLASSES);
    }

    @Test
    void replicationUsesNoTradingTypeOfTheProtocol() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("replication"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages("protocol.wire protocol.admin"))
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(GroupLayout.class, Role.class, Money.class, Prices.class)
                .check(CLASSES);
    }

    @Test
    void stateMachinesUseNoClockRandomnessThreadsOrIo() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("control escrow fix gateway engine ledger"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(
                        Thread.class, Executors.class, CompletableFuture.class, Random.class, ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(CLASSES);
    }

    /** B528: otherwise stored and parsed text has the digits and case rules of the host's locale, also that of libraries. */
    @Test
    void everyProgramSetsTheDefaultLocale() {
        assertThat(CLASSES.stream()
                        .flatMap(type -> type.getMethods().stream())
                        .filter(method -> method.getName().equals("main")))
                .isNotEmpty()
                .allSatisfy(main -> assertThat(main.getMethodCallsFromSelf())
                        .as("calls of %s", main.getFullName())
                        .anyMatch(call -> call.getTarget()
                                .getFullName()
                                .equals("java.util.Locale.setDefault(java.util.Locale)")));
    }

    private static String[] toPackages(String modules) {
        return Stream.of(modules.split(" "))
                .map(module -> "io.tidemark." + module + "..")
                .toArray(String[]::new);
    }
}
