package dev.millrace.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Marks a test that runs out of heap on purpose. It runs in a JVM of its own, whose collector compacts all, so the same arrays always fit. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(OwnHeap.Runner.class)
public @interface OwnHeap {
    int mib();

    final class Runner implements InvocationInterceptor {
        private static final String INSIDE = "millrace.inOwnHeap";
        private static final int MOST_SECONDS = 300;

        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            if (Boolean.getBoolean(INSIDE)) {
                invocation.proceed();
                return;
            }
            invocation.skip();
            int mib = call.getExecutable().getAnnotation(OwnHeap.class).mib();
            List<String> flags =
                    List.of("-Xmx" + mib + "m", "-Xms32m", "-Xmn16m", "-XX:+UseSerialGC", "-D" + INSIDE + "=true");
            OwnJvm.run(context.getUniqueId(), flags, MOST_SECONDS).ifPresent(Assertions::fail);
        }
    }
}
