"""Serves the shop's requests with Django's defaults, which open a connection for each."""
import json
import os
import sys

import django
from django.conf import settings
from django.core.paginator import Paginator
from django.db import close_old_connections, models, transaction

database = {key: os.environ["DB_" + key] for key in ("NAME", "HOST", "PORT", "USER", "PASSWORD")}
settings.configure(USE_TZ=True, INSTALLED_APPS=["__main__"], DATABASES={"default": {"ENGINE": "django.db.backends.mysql", **database}})
django.setup()


class Customer(models.Model):
    email = models.EmailField(unique=True)
    name = models.CharField(max_length=100)
    updated_at = models.DateTimeField(auto_now=True)

    class Meta:
        db_table = "customers"


class Category(models.Model):
    name = models.CharField(max_length=100)

    class Meta:
        db_table = "categories"


class Product(models.Model):
    category = models.ForeignKey(Category, models.PROTECT)
    name = models.CharField(max_length=100)
    description = models.TextField()
    price = models.DecimalField(max_digits=10, decimal_places=2)
    stock = models.IntegerField()
    is_active = models.BooleanField()

    class Meta:
        db_table = "products"


class Order(models.Model):
    customer = models.ForeignKey(Customer, models.PROTECT, related_name="orders")
    total = models.DecimalField(max_digits=12, decimal_places=2)
    created_at = models.DateTimeField(auto_now_add=True)

    class Meta:
        db_table = "orders"


class OrderItem(models.Model):
    order = models.ForeignKey(Order, models.PROTECT, related_name="items")
    product = models.ForeignKey(Product, models.PROTECT)
    price = models.DecimalField(max_digits=10, decimal_places=2)

    class Meta:
        db_table = "order_items"


def list_category(customer, request):
    products = Product.objects.filter(category=request["category"], is_active=True).select_related("category").order_by("name")
    list(Paginator(products, 20).page(request["page"]))


def show_product(customer, request):
    product = Product.objects.get(pk=request["products"][0])
    str(product.category)
    OrderItem.objects.filter(product=product, order__customer=customer).exists()


def search_products(customer, request):
    list(Product.objects.filter(name__istartswith=request["text"]).order_by("name")[:10])


def list_orders(customer, request):
    list(customer.orders.order_by("-id").prefetch_related("items__product")[:5])
    customer.orders.aggregate(models.Sum("total"))


def rename_customer(customer, request):
    customer.name = request["text"]
    customer.validate_unique()
    customer.save()


@transaction.atomic
def place_order(customer, request):
    products = list(Product.objects.filter(pk__in=request["products"]).select_for_update().order_by("pk"))
    order = customer.orders.create(total=sum(product.price for product in products))
    for product in products:
        product.stock = models.F("stock") - 1
        product.save(update_fields=["stock"])
        order.items.create(product=product, price=product.price)
    return order.id


for line in sys.stdin:
    request = json.loads(line)
    generated_id = globals()[request["action"]](Customer.objects.get(email=request["email"]), request)
    close_old_connections()
    print(generated_id or "", flush=True)
