package io.tidemark.protocol.admin;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/** The JSON form of the admin records: names in snake case, enums in lower case. Thread-safe. */
public final class AdminJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .annotationIntrospector(new RequiredPrimitives())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfig(
                    LogicalType.Textual,
                    text -> text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
            .build();

    /** Cached, because reflection on each row of a long command would stall a shard's event loop for seconds. */
    private static final ClassValue<List<Component>> COMPONENTS = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents()).map(Component::new).toList();
        }
    };

    private record Component(String field, Method accessor, boolean isRequired) {
        Component(RecordComponent component) {
            this(
                    component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT),
                    component.getAccessor(),
                    !component.getAnnotatedType().isAnnotationPresent(Nullable.class));
        }
    }

    private AdminJson() {}

    public static byte[] write(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    public static String writeIndented(Object value) {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    }

    /**
     * Parses untrusted input. Every record component that is not {@code @Nullable} is required, and no value is converted from
     * another JSON type.
     *
     * @throws InvalidInputException naming the malformed, repeated, unknown or missing field
     */
    public static <T> T read(byte[] json, Class<T> type) {
        try {
            T value = MAPPER.readValue(json, type);
            checkPresent("body", value);
            return value;
        } catch (JacksonException error) {
            String path = error.getPath().stream()
                    .map(step -> Objects.toString(step.getPropertyName(), Integer.toString(step.getIndex())))
                    .collect(Collectors.joining("."));
            throw new InvalidInputException(
                    (path.isEmpty() ? "body" : path) + ": " + JsonErrors.describeError(error), error);
        }
    }

    /** Parses a command in a log, which {@link #read} has checked before. This runs on a shard's event loop. */
    static LedgerRequest.Submit readLoggedRequest(byte[] json) {
        return MAPPER.readerFor(AdminRequest.class)
                .without(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .readValue(json);
    }

    /** Parses a node's response to {@code request}, and ignores the fields that a later release has added. */
    public static <R> R readResult(byte[] json, AdminRequest<R> request) {
        return MAPPER.readerFor(getResultType(request.getClass()))
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .with(EnumFeature.READ_UNKNOWN_ENUM_VALUES_AS_NULL)
                .readValue(json);
    }

    /** Builds the codecs that a node of {@code role} needs. It takes hundreds of milliseconds on a fresh JVM. */
    public static void warmUp(Role role) {
        read(write(new AdminRequest.GetCounters()), AdminRequest.class);
        write(new Counters(Map.of(Counters.ORDERS, 0L), Map.of()));
        if (role == Role.ENGINE) {
            var time = new LeaderTime(0, 0);
            read(write(new AdminRequest.GetLeaderTime()), AdminRequest.class);
            write(time);
            read(write(new CancelRequest.CancelAll("member", null, null, time)), AdminRequest.class);
            read(write(new CancelRequest.ListAwaitedGateways("member", null)), AdminRequest.class);
            write(List.of(0));
            read(write(new FeedMarks(1, List.of(new FeedMarks.Mark("contract", 0)))), AdminRequest.class);
            write(new FeedMarks.Receipt(0, List.of(new FeedMarks.Ignored("contract", "cause")), List.of()));
        }
        if (role == Role.LEDGER) {
            // Every replica of a shard parses commands on its event loop.
            read(
                    write(new LedgerRequest.Submit("key", new Command.SetKillSwitch(Scope.MEMBER, "id", false))),
                    AdminRequest.class);
            write(new Change(0, "actor", "key", "description", Change.Status.COMPLETED, ""));
            warmUpSubtypes(Command.class);
        }
    }

    private static void warmUpSubtypes(Class<?> type) {
        if (type.isSealed()) {
            Stream.of(type.getPermittedSubclasses()).forEach(AdminJson::warmUpSubtypes);
        } else {
            MAPPER.readerFor(type);
            MAPPER.writerFor(type);
        }
    }

    private static JavaType getResultType(Class<?> requestClass) {
        return MAPPER.getTypeFactory().findTypeParameters(MAPPER.constructType(requestClass), AdminRequest.class)[0];
    }

    private static void checkPresent(String field, @Nullable Object value) {
        if (value == null) {
            throw new InvalidInputException(field + " is required");
        } else if (value instanceof List<?> elements) {
            String elementField = "every element of " + field;
            elements.forEach(element -> checkPresent(elementField, element));
        } else if (value instanceof Record) {
            for (Component component : COMPONENTS.get(value.getClass())) {
                Object child = readComponent(value, component);
                if (child != null || component.isRequired()) {
                    checkPresent(component.field(), child);
                }
            }
        }
    }

    private static @Nullable Object readComponent(Object owner, Component component) {
        try {
            return component.accessor().invoke(owner);
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("record " + owner.getClass().getName() + " must be public", error);
        }
    }

    /** Without this, an omitted limit would be read as 0 and an omitted flag as false. */
    private static final class RequiredPrimitives extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
            return member.getRawType().isPrimitive();
        }
    }
}
