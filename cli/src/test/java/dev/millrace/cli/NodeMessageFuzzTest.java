package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.records.wire.MalformedBytesException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fuzzes the decoding of every record that nodes could send or store, so a new message is covered as it is written. */
class NodeMessageFuzzTest {
    private static final int TRIES_FOR_A_SAMPLE = 2000;

    /** It is never sent or stored. It holds statements, which hold themselves in a way that no codec can cover. */
    private static final String UNSENT = "WrittenRows";

    private static final Set<Class<?>> BUILT_IN = Set.of(
            boolean.class,
            int.class,
            long.class,
            double.class,
            Integer.class,
            Long.class,
            String.class,
            Bytes.class,
            byte[].class,
            int[].class,
            long[].class);

    @Test
    void aDamagedMessageIsDecodedOrCalledMalformed() {
        List<Class<?>> types = new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("dev.millrace.cluster", "dev.millrace.sql.plan")
                        .stream()
                        .filter(JavaClass::isRecord)
                        .filter(type -> !type.getSimpleName().equals(UNSENT))
                        .sorted(Comparator.comparing(JavaClass::getName))
                        .<Class<?>>map(JavaClass::reflect)
                        .filter(type -> isEncodable(type, new HashSet<>()))
                        .toList();
        assertThat(types).contains(Tick.class, NodeReport.class, Submission.Definitions.class);
        Fuzzer.refusing(MalformedBytesException.class).run(30_000, random -> {
            Codec<?> codec = Codec.of(types.get(random.nextInt(types.size())));
            return new Fuzzer.Case(sample(codec, random), input -> codec.decode(Bytes.of(input)));
        });
    }

    /** Small bytes make short lists and early cases, so noise of that kind soon begins with a whole value. */
    private static byte[] sample(Codec<?> codec, SplittableRandom random) {
        for (int tries = 0; tries < TRIES_FOR_A_SAMPLE; tries++) {
            byte[] noise = new byte[512];
            int bound = 2 + random.nextInt(8);
            for (int index = 0; index < noise.length; index++) {
                noise[index] = (byte) (random.nextBoolean() ? random.nextInt(2) : random.nextInt(bound));
            }
            ByteReader in = new ByteReader(Bytes.of(noise));
            try {
                codec.read(in);
                return Arrays.copyOf(noise, noise.length - in.remaining());
            } catch (MalformedBytesException e) {
                // The next noise may do.
            }
        }
        throw new AssertionError("found no sample for " + codec);
    }

    private static boolean isEncodable(Type type, Set<Class<?>> seen) {
        if (type instanceof ParameterizedType list) {
            return list.getRawType() == List.class && isEncodable(list.getActualTypeArguments()[0], seen);
        }
        return type instanceof Class<?> plain
                && (plain.isEnum() || BUILT_IN.contains(plain) || hasEncodableParts(plain, seen));
    }

    private static boolean hasEncodableParts(Class<?> type, Set<Class<?>> seen) {
        if (!type.isSealed() && !type.isRecord()) {
            return false;
        }
        Stream<Type> parts = type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                : Stream.of(type.getRecordComponents()).map(RecordComponent::getGenericType);
        return !seen.add(type) || parts.allMatch(part -> isEncodable(part, seen));
    }
}
