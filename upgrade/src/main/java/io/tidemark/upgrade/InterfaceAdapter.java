package io.tidemark.upgrade;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents an object through another release's interface. Every call, of a default method too, goes to the method with the
 * same name and parameter types. If there is none, the default method runs, and an abstract one does nothing.
 */
final class InterfaceAdapter implements InvocationHandler {
    private final Object target;
    private final Map<Method, Method> targetMethods = new HashMap<>();

    private final BiConsumer<Method, Object[]> observer;

    private InterfaceAdapter(Class<?> type, Object target, Class<?> targetType, BiConsumer<Method, Object[]> observer) {
        this.observer = observer;
        this.target = target;
        for (Method method : Object.class.getMethods()) {
            targetMethods.put(method, method);
        }
        for (Method method : type.getMethods()) {
            for (Method candidate : targetType.getMethods()) {
                if (candidate.getName().equals(method.getName())
                        && Arrays.equals(candidate.getParameterTypes(), method.getParameterTypes())) {
                    targetMethods.put(method, candidate);
                }
            }
        }
    }

    /** Returns a {@code type} that calls {@code target} through its public interface {@code targetType}. */
    static <T> T createProxy(Class<T> type, Object target, Class<?> targetType) {
        return createProxy(type, target, targetType, (method, arguments) -> {});
    }

    /** {@code observer} sees each call before {@code target} does. */
    static <T> T createProxy(Class<T> type, Object target, Class<?> targetType, BiConsumer<Method, Object[]> observer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                new InterfaceAdapter(type, target, targetType, observer)));
    }

    /** Returns the object behind a result of {@link #createProxy}. */
    static Object getTarget(Object proxy) {
        return ((InterfaceAdapter) Proxy.getInvocationHandler(proxy)).target;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        observer.accept(method, arguments);
        Method targetMethod = targetMethods.get(method);
        if (targetMethod == null) {
            return method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null;
        }
        try {
            return targetMethod.invoke(target, arguments);
        } catch (InvocationTargetException error) {
            throw error.getTargetException();
        }
    }
}
