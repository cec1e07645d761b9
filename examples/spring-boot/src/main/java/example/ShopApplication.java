package example;

import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.data.redis.core.StringRedisTemplate;

/** Uses {@link Shop} once, and prints what it returns. */
@SpringBootApplication
@EnableCaching
public class ShopApplication {
  private static final String PAGE_KEY = "pages::lamp";

  public static void main(String[] arguments) throws InterruptedException {
    try (ConfigurableApplicationContext context =
        SpringApplication.run(ShopApplication.class, arguments)) {
      Shop shop = context.getBean(Shop.class);
      StringRedisTemplate template = context.getBean(StringRedisTemplate.class);
      template.delete(PAGE_KEY);
      shop.addItem("lamp", "19.99", 5);

      System.out.println("first: " + shop.renderPage("lamp"));
      waitUntil(() -> template.hasKey(PAGE_KEY));
      System.out.println("cached: " + shop.renderPage("lamp"));
      System.out.println("expires in " + template.getExpire(PAGE_KEY) + " s");

      shop.setPrice("lamp", "14.99");
      waitUntil(() -> !template.hasKey(PAGE_KEY));
      System.out.println("evicted: " + shop.renderPage("lamp"));

      long soldCount =
          IntStream.range(0, 12).parallel().filter(index -> shop.buyUnit("lamp")).count();
      System.out.println("12 buyers got " + soldCount + " units");
    }
  }

  /** By default, Spring Data writes and evicts cache entries in the background. */
  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int attemptCount = 0; !condition.getAsBoolean(); attemptCount++) {
      if (attemptCount == 1000) {
        throw new IllegalStateException("the cache has not changed within 10 s");
      }
      Thread.sleep(10);
    }
  }
}
