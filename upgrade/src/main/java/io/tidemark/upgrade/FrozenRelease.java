package io.tidemark.upgrade;

import io.tidemark.protocol.base.Invariant;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.LangUtil;

/**
 * The earlier releases, oldest first. Each has a jar of its own classes in {@code upgrade/frozen}, which {@code
 * upgrade/freeze-release} has moved to a package of their own. Those classes are loaded only when they are used.
 */
public enum FrozenRelease {
    V0_1_0(/* formatVersion= */ 1, /* stateMachineVersion= */ 2, "escrow.DemandWeightedPolicy"),
    V0_2_0(/* formatVersion= */ 2, /* stateMachineVersion= */ 3, "escrow.AllocationPolicy"),
    V0_3_0(/* formatVersion= */ 3, /* stateMachineVersion= */ 4, "escrow.AllocationPolicy"),
    V0_4_0(/* formatVersion= */ 4, /* stateMachineVersion= */ 5, "escrow.AllocationPolicy");

    private final int formatVersion;
    private final int stateMachineVersion;
    private final String policyClassName;

    /**
     * @param formatVersion the version of its log entries, snapshots and SBE schemas
     * @param stateMachineVersion the version that it recorded in {@code node.lock}
     * @param policyClassName its allocation policy, whose constructor takes the park timeout
     */
    FrozenRelease(int formatVersion, int stateMachineVersion, String policyClassName) {
        this.formatVersion = formatVersion;
        this.stateMachineVersion = stateMachineVersion;
        this.policyClassName = policyClassName;
    }

    static Optional<FrozenRelease> findRelease(int formatVersion) {
        return Stream.of(values())
                .filter(release -> release.formatVersion == formatVersion)
                .findFirst();
    }

    public int getStateMachineVersion() {
        return stateMachineVersion;
    }

    /** Returns the digits in the name of its package, such as {@code 020}. */
    public String getDigits() {
        return name().replaceAll("\\D", "");
    }

    /** {@code className} is relative to the release's root package, such as {@code gateway.Gateway}. */
    Class<?> loadClass(String className) {
        try {
            return Class.forName("io.tidemark.frozen.v" + getDigits() + "." + className);
        } catch (ClassNotFoundException error) {
            throw convertFailure(error);
        }
    }

    Object createPolicy(long parkTimeoutNs) {
        return createInstance(policyClassName, parkTimeoutNs);
    }

    /** Calls the public constructor with that number of parameters. */
    Object createInstance(String className, Object... arguments) {
        for (Constructor<?> constructor : loadClass(className).getConstructors()) {
            if (constructor.getParameterCount() == arguments.length) {
                try {
                    return constructor.newInstance(arguments);
                } catch (ReflectiveOperationException error) {
                    throw convertFailure(error);
                }
            }
        }
        throw Invariant.createViolation(className + " has a constructor with " + arguments.length + " parameters");
    }

    <A> Object callStaticMethod(String className, String methodName, Class<A> parameterType, A argument) {
        try {
            Method method = loadClass(className).getMethod(methodName, parameterType);
            return method.invoke(null, argument);
        } catch (ReflectiveOperationException error) {
            throw convertFailure(error);
        }
    }

    /** Rethrows what the frozen code has thrown. Any other failure means that the jar does not fit its row. */
    private LinkageError convertFailure(ReflectiveOperationException error) {
        if (error instanceof InvocationTargetException) {
            LangUtil.rethrowUnchecked(error.getCause());
        }
        return new LinkageError("cannot call the frozen classes of " + this, error);
    }
}
