package example;

import java.util.Map;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.data.redis.core.HashOperations;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.stereotype.Service;

/** Keeps each item in a hash, and caches its rendered page. */
@Service
public class Shop {
  private final HashOperations<String, String, String> items;
  private int renderCount;

  public Shop(StringRedisTemplate template) {
    this.items = template.opsForHash();
  }

  public void addItem(String id, String price, int stock) {
    items.putAll("item:" + id, Map.of("price", price, "stock", Integer.toString(stock)));
  }

  @Cacheable("pages")
  public String renderPage(String id) {
    return "%s costs %s (render %d)".formatted(id, items.get("item:" + id, "price"), ++renderCount);
  }

  /** Writes one field, so a concurrent checkout's change of the stock is kept. */
  @CacheEvict(cacheNames = "pages", allEntries = true)
  public void setPrice(String id, String price) {
    items.put("item:" + id, "price", price);
  }

  /**
   * Returns whether a unit was left. Each decrement gets a result of its own, so no unit is sold
   * twice. Currant's own {@code CINCRBY} with {@code MIN 0} needs no second command.
   */
  public boolean buyUnit(String id) {
    boolean isSold = items.increment("item:" + id, "stock", -1) >= 0;
    if (!isSold) {
      items.increment("item:" + id, "stock", 1);
    }
    return isSold;
  }
}
